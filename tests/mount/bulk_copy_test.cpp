// The requests that tar, rsync and git do not need, and that their absence hides no change.

#include <sys/stat.h>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"
#include "support/wait.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

/// Empty if the call fails.
std::optional<struct stat> get_status(const fs::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 ? std::optional{status} : std::nullopt;
}

void create_file(const fs::path& path) {
  const UniqueFd file(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  ASSERT_EQ(write(file.get(), "data", 4), 4);
}

class BulkCopyTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    if (squashes_root_) start_server({.squashes_root = true});
    proxy_.emplace(server_->get_address());
    copier_ = start_mount(proxy_->get_address()).get_mountpoint();
    other_ = start_mount().get_mountpoint();
  }

  size_t count_requests(const std::function<void()>& action) {
    const size_t start_count = proxy_->get_call_count();
    action();
    return proxy_->get_call_count() - start_count;
  }

  /// Creates and renames files until the path of a closed one needs no request, and returns its
  /// name. A slow machine can let a lease or the retention expire.
  std::string create_retained_file() {
    std::string name;
    EXPECT_TRUE(wait_until([&] {
      if (!name.empty()) fs::rename(copier_ / name, copier_ / ("final-" + name));
      name = std::to_string(++file_count_);
      create_file(copier_ / name);
      EXPECT_TRUE(get_status(copier_ / name));
      return count_requests([&] { EXPECT_TRUE(get_status(copier_ / name)); }) == 0;
    }));
    return name;
  }

  bool squashes_root_ = false;
  std::optional<TcpProxy> proxy_;
  fs::path copier_;  ///< Behind the proxy.
  fs::path other_;
  int file_count_ = 0;
};

TEST_F(BulkCopyTest, StatAfterAChangeOfAnOpenFileNeedsNoRequest) {
  const UniqueFd file(open((copier_ / "file").c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  struct stat status {};
  const auto count_stat_requests = [&] {
    return count_requests([&] { EXPECT_EQ(fstat(file.get(), &status), 0); });
  };
  count_stat_requests();
  off_t size = 0;
  EXPECT_TRUE(wait_until([&] {
    size += write(file.get(), "data", 4);
    return count_stat_requests() == 0;
  }));
  EXPECT_EQ(status.st_size, size);
  EXPECT_TRUE(
      wait_until([&] { return fchmod(file.get(), 0640) == 0 && count_stat_requests() == 0; }));
  EXPECT_EQ(status.st_mode, S_IFREG | 0640);
  ASSERT_EQ(chmod((other_ / "file").c_str(), 0644), 0);
  count_stat_requests();
  EXPECT_EQ(status.st_mode, S_IFREG | 0644);
}

TEST_F(BulkCopyTest, ChangeOfANameBringsTheAttributesOfItsDirectory) {
  const auto count_change_requests = [&](const std::function<void()>& change) {
    std::optional<struct stat> status;
    const size_t count = count_requests([&] {
      change();
      status = get_status(copier_);
    });
    const timespec expected_time = get_status(other_)->st_mtim;
    EXPECT_EQ(std::pair(status->st_mtim.tv_sec, status->st_mtim.tv_nsec),
              std::pair(expected_time.tv_sec, expected_time.tv_nsec));
    return count;
  };
  const fs::path first = copier_ / "first";
  const fs::path second = copier_ / "second";
  std::vector<size_t> counts;
  // Each has the lookup of its existing name. The absence of its new name is known.
  EXPECT_TRUE(wait_until([&] {
    EXPECT_EQ(mkfifo(first.c_str(), 0600), 0);
    EXPECT_FALSE(get_status(second));
    counts = {count_change_requests([&] { fs::create_hard_link(first, second); }),
              count_change_requests([&] { unlink(second.c_str()); }),
              count_change_requests([&] { fs::rename(first, second); })};
    fs::remove(second);
    return counts == std::vector<size_t>{2, 2, 2};
  })) << testing::PrintToString(counts);
}

TEST_F(BulkCopyTest, RetainedFileShowsTheChangesOfAnotherMount) {
  std::string name = create_retained_file();
  ASSERT_EQ(truncate((other_ / name).c_str(), 2), 0);
  EXPECT_EQ(get_status(copier_ / name)->st_size, 2);

  name = create_retained_file();
  fs::rename(other_ / name, other_ / "moved");
  EXPECT_FALSE(get_status(copier_ / name));

  name = create_retained_file();
  fs::rename(other_ / "moved", other_ / name);
  EXPECT_EQ(get_status(copier_ / name)->st_ino, get_status(other_ / name)->st_ino);
}

TEST_F(BulkCopyTest, RetainedFileShowsTheChangesOfItsOwnMount) {
  std::string name = create_retained_file();
  ASSERT_EQ(chmod((copier_ / name).c_str(), 0640), 0);
  fs::create_hard_link(copier_ / name, copier_ / "link");
  const auto linked = get_status(copier_ / name);
  EXPECT_EQ(std::pair(linked->st_mode, linked->st_nlink), std::pair(S_IFREG | 0640U, nlink_t{2}));
  fs::remove(copier_ / name);
  EXPECT_FALSE(get_status(copier_ / name));

  name = create_retained_file();
  fs::rename(copier_ / "link", copier_ / name);
  EXPECT_EQ(get_status(copier_ / name)->st_ino, linked->st_ino);
}

TEST_F(BulkCopyTest, RetainedFileIsClosedIfItsNameStays) {
  create_retained_file();
  EXPECT_TRUE(wait_until([&] {
    return run_command({get_program_path(), "admin", "--data-dir", server_->get_data_directory(),
                        "metrics"})
               .output.find("\nrangefs_open_states 0\n") != std::string::npos;
  }));
}

class SquashedBulkCopyTest : public BulkCopyTest {
 protected:
  SquashedBulkCopyTest() { squashes_root_ = true; }
};

TEST_F(SquashedBulkCopyTest, SearchOfAPrivateDirectoryIsCachedUntilItsModeChanges) {
  fs::create_directories(copier_ / "private/child");
  for (const fs::path& changer : {copier_, other_}) {
    ASSERT_EQ(chmod((changer / "private").c_str(), 0700), 0);
    EXPECT_TRUE(wait_until([&] {
      return count_requests([&] { EXPECT_TRUE(get_status(copier_ / "private/child")); }) == 0;
    }));
    ASSERT_EQ(chmod((changer / "private").c_str(), 0600), 0);
    EXPECT_FALSE(get_status(copier_ / "private/child")) << changer;
  }
}

}  // namespace
}  // namespace rangefs
