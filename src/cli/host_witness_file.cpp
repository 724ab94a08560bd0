#include "cli/host_witness_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <random>

#include "base/process_status.h"
#include "base/unique_fd.h"
#include "replication/membership/json_file.h"

namespace rangefs {
namespace {

constexpr const char* kRecordName = "mount.witness.json";

struct WitnessRecord {
  uint32_t format_version = 1;  ///< Also of the memory.
  std::string boot_id;
  uint64_t instance_id = 0;  ///< 0 if there is no record.
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WitnessRecord, format_version, boot_id, instance_id)

/// A copy of the directory has another name.
std::string make_memory_name(const std::filesystem::path& data_directory) {
  struct stat status {};
  stat(data_directory.c_str(), &status);
  return fmt::format("/rangefs-witness-{}-{}", status.st_dev, status.st_ino);
}

/// Returns null unless only this user has access to it.
void* map_shared_memory(const std::string& name, size_t size) {
  const UniqueFd file{shm_open(name.c_str(), O_RDWR | O_CREAT | O_NONBLOCK, 0600)};
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() || status.st_nlink != 1 ||
      (status.st_mode & 077) != 0 || fallocate(file.get(), 0, 0, static_cast<off_t>(size)) != 0) {
    return nullptr;
  }
  void* address =
      mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file.get(), 0);
  return address == MAP_FAILED ? nullptr : address;
}

}  // namespace

std::unique_ptr<HostWitnessFile> HostWitnessFile::open_file(
    const std::filesystem::path& data_directory, bool accepts_entries) {
  if (!accepts_entries && access((data_directory / kRecordName).c_str(), F_OK) != 0) return nullptr;
  return std::unique_ptr<HostWitnessFile>{new HostWitnessFile{data_directory, accepts_entries}};
}

HostWitnessFile::HostWitnessFile(const std::filesystem::path& data_directory, bool accepts_entries)
    : record_path_(data_directory / kRecordName),
      memory_name_(make_memory_name(data_directory)),
      shared_contents_(static_cast<Contents*>(map_shared_memory(memory_name_, sizeof(Contents)))) {
  Contents& contents = shared_contents_ != nullptr ? *shared_contents_ : private_contents_;
  const std::string boot_id = read_boot_id();
  const auto record = read_json_file<WitnessRecord>(record_path_);
  const bool may_have_entries =
      !record || (record->instance_id != 0 && (record->boot_id == boot_id || boot_id.empty()));
  if (!may_have_entries || !record || record->instance_id != contents.instance_id) {
    contents.memory = {.is_incomplete = may_have_entries};
  }
  std::random_device device;
  contents.instance_id = std::uniform_int_distribution<uint64_t>{1}(device);
  const bool is_retained =
      shared_contents_ != nullptr && !boot_id.empty() &&
      write_json_file(record_path_,
                      WitnessRecord{.boot_id = boot_id, .instance_id = contents.instance_id});
  if (!is_retained) {
    spdlog::warn("cannot write /dev/shm{} or {}; opens on this host's mounts take longer",
                 memory_name_, record_path_.native());
  }
  witness_.emplace(contents.memory, is_retained && accepts_entries);
}

HostWitnessFile::~HostWitnessFile() {
  if (shared_contents_ != nullptr) munmap(shared_contents_, sizeof(Contents));
}

void HostWitnessFile::remove_if_unused(LogPosition durable_position) {
  if (witness_->has_pending_entries(durable_position)) return;
  unlink(record_path_.c_str());
  shm_unlink(memory_name_.c_str());
}

}  // namespace rangefs
