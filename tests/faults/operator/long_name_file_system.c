// A read-only FUSE file system with one file, whose name is $FILE_NAME. Like vfat, exfat, NTFS and
// CIFS, it allows names of more than NAME_MAX bytes.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse3/fuse.h>
#include <stdlib.h>
#include <string.h>

static const char kContents[] = "balance";

static int get_attributes(const char* path, struct stat* status, struct fuse_file_info* info) {
  (void)info;
  if (strcmp(path, "/") == 0) {
    *status = (struct stat){.st_mode = S_IFDIR | 0755, .st_nlink = 2};
    return 0;
  }
  if (strcmp(path + 1, getenv("FILE_NAME")) != 0) return -ENOENT;
  *status =
      (struct stat){.st_mode = S_IFREG | 0644, .st_nlink = 1, .st_size = sizeof kContents - 1};
  return 0;
}

static int list_directory(const char* path, void* buffer, fuse_fill_dir_t add_entry, off_t offset,
                          struct fuse_file_info* info, enum fuse_readdir_flags flags) {
  (void)path, (void)offset, (void)info, (void)flags;
  add_entry(buffer, getenv("FILE_NAME"), NULL, 0, (enum fuse_fill_dir_flags)0);
  return 0;
}

static int read_file(const char* path, char* buffer, size_t size, off_t offset,
                     struct fuse_file_info* info) {
  (void)path, (void)info;
  if ((size_t)offset >= strlen(kContents)) return 0;
  const size_t length = strnlen(kContents + offset, size);
  memcpy(buffer, kContents + offset, length);
  return (int)length;
}

int main(int argument_count, char** arguments) {
  const struct fuse_operations operations = {
      .getattr = get_attributes, .read = read_file, .readdir = list_directory};
  return fuse_main(argument_count, arguments, &operations, NULL);
}
