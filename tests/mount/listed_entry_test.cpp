// What `stat` of the entries of a listed directory costs, and that their leases hide no change.

#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>

#include "mount/support/mount_fixture.h"
#include "support/tcp_proxy.h"

namespace rangefs {
namespace {

namespace fs = std::filesystem;

class ListedEntryTest : public MountFixture {
 protected:
  void SetUp() override {
    MountFixture::SetUp();
    if (IsSkipped()) return;
    proxy_.emplace(server_->get_address());
    lister_ = start_mount(proxy_->get_address()).get_mountpoint();
    changer_ = start_mount().get_mountpoint();
  }

  static std::vector<fs::path> list_files(const fs::path& directory) {
    return {fs::directory_iterator{directory}, fs::directory_iterator{}};
  }
  static struct stat get_status(const fs::path& path) {
    struct stat status {};
    if (lstat(path.c_str(), &status) != 0) return {};
    return status;
  }

  /// Lists new files on `lister_`, and examines each before and after `change(directory)`. Expects
  /// the attributes that a mount without a listing sees.
  void check_change(const std::function<void(const fs::path&)>& change) {
    for (const fs::path& mountpoint : {changer_, lister_}) {
      const std::string name = std::to_string(++directory_count_);
      fs::create_directory(changer_ / name);
      for (const char* file_name : {"first", "second", "third"}) {
        ASSERT_EQ(mknod((changer_ / name / file_name).c_str(), S_IFREG | 0644, 0), 0);
      }
      wait_until_closed();
      const std::vector<fs::path> paths = list_files(lister_ / name);
      ASSERT_EQ(paths.size(), 3);
      for (const fs::path& path : paths) EXPECT_EQ(get_status(path).st_nlink, 1);
      change(mountpoint / name);
      for (const fs::path& path : paths) {
        const std::string actual = format_status(get_status(path));
        EXPECT_EQ(actual, format_status(get_status(changer_ / name / path.filename()))) << path;
      }
    }
  }
  /// A file that is still open for writing would not be leased.
  void wait_until_closed() {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds{30};
    while (run_command({get_program_path(), "admin", "--data-dir", server_->get_data_directory(),
                        "metrics"})
               .output.find("\nrangefs_open_states 0\n") == std::string::npos) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    }
  }
  static std::string format_status(const struct stat& status) {
    return fmt::format("inode={} mode={:o} links={} size={} change_time={}.{:09}", status.st_ino,
                       status.st_mode, status.st_nlink, status.st_size, status.st_ctim.tv_sec,
                       status.st_ctim.tv_nsec);
  }

  std::optional<TcpProxy> proxy_;
  fs::path lister_;  ///< Behind the proxy.
  fs::path changer_;
  int directory_count_ = 0;
};

TEST_F(ListedEntryTest, LongListingSendsNoRequestForEachFile) {
  constexpr size_t kFileCount = 400;
  for (size_t index = 0; index < kFileCount; ++index) {
    ASSERT_EQ(mknod((changer_ / std::to_string(index)).c_str(), S_IFREG | index, 0), 0);
  }
  wait_until_closed();
  // A directory that another client has just changed is not leased, so each path would query it.
  ASSERT_TRUE(wait_until([&] {
    const size_t call_count = proxy_->get_call_count();
    return S_ISDIR(get_status(lister_).st_mode) && proxy_->get_call_count() == call_count;
  }));
  const size_t start_count = proxy_->get_call_count();
  const std::vector<fs::path> paths = list_files(lister_);
  ASSERT_EQ(paths.size(), kFileCount);
  std::vector<mode_t> modes(kFileCount);
  std::ranges::transform(paths, modes.begin(),
                         [](const fs::path& path) { return get_status(path).st_mode; });
  // The count grows with the duration, because leases expire.
  EXPECT_LT(proxy_->get_call_count() - start_count, kFileCount / 2);
  for (size_t index = 0; index < kFileCount; ++index) {
    EXPECT_EQ(modes[index], get_status(changer_ / paths[index].filename()).st_mode);
  }
}

TEST_F(ListedEntryTest, SeesAWrite) {
  check_change([](const fs::path& directory) { write_text_file(directory / "second", "text"); });
}

TEST_F(ListedEntryTest, SeesAnAttributeChange) {
  check_change([](const fs::path& directory) {
    fs::permissions(directory / "second", fs::perms::owner_read);
  });
}

TEST_F(ListedEntryTest, SeesANewExtendedAttribute) {
  for (const char* name : {"first", "second"}) {
    ASSERT_EQ(mknod((changer_ / name).c_str(), S_IFREG | 0644, 0), 0);
  }
  wait_until_closed();
  for (const fs::path& path : list_files(lister_)) {
    EXPECT_EQ(listxattr(path.c_str(), nullptr, 0), 0);
    ASSERT_EQ(setxattr((changer_ / path.filename()).c_str(), "user.a", "", 0, 0), 0);
    EXPECT_EQ(listxattr(path.c_str(), nullptr, 0), sizeof "user.a");
  }
}

TEST_F(ListedEntryTest, SeesALinkInAnotherDirectory) {
  check_change([](const fs::path& directory) {
    fs::create_hard_link(directory / "second", directory.string() + ".link");
  });
}

TEST_F(ListedEntryTest, SeesARemoval) {
  check_change([](const fs::path& directory) { fs::remove(directory / "second"); });
}

TEST_F(ListedEntryTest, SeesAReplacement) {
  check_change(
      [](const fs::path& directory) { fs::rename(directory / "third", directory / "second"); });
}

}  // namespace
}  // namespace rangefs
