// The server's and the mounts' tables of directory leases, with every message delayed, reordered or
// lost at random. No copy that a mount or its kernel may use is ever out of date.

#include <gtest/gtest.h>

#include <random>

#include "mount/names/leased_directories.h"
#include "state/model/client_state.h"
#include "state/model/directory_cache_table.h"

namespace rangefs {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLease = 500ms;
constexpr uint64_t kMountCount = 2;
constexpr uint64_t kDirectoryCount = 2;

class LeaseModel {
 public:
  explicit LeaseModel(uint64_t seed) : random_(seed) {
    for (uint64_t index = 0; index < kMountCount; ++index) mounts_[index].client->serial = index;
  }

  void run_step() {
    now_ += 1ms * (random_() % 20);
    const uint64_t choice = random_() % 200;
    if (choice < 50) {
      send_request(random_() % kMountCount, 1 + random_() % kDirectoryCount);
    } else if (choice < 58 && !change_) {
      change_ = {1 + random_() % kDirectoryCount, random_() % 2 == 0};
    } else if (choice == 58) {
      table_.end_epoch(random_() % kMountCount);
    } else if (choice == 59 && random_() % 4 == 0) {
      table_ = {kLease, random_()};
      table_.inherit_leases(now_);
    } else if (!messages_.empty() && random_() % 5 != 0) {
      std::swap(messages_[random_() % messages_.size()], messages_.back());
      const auto deliver = std::move(messages_.back());
      messages_.pop_back();
      if (random_() % 8 != 0) deliver();
    }
    if (change_) attempt_change();
    for (Mount& mount : mounts_) {
      for (uint64_t id = 1; id <= kDirectoryCount; ++id) use_directory(mount, id);
    }
  }

  size_t hit_count = 0;
  size_t change_count = 0;

 private:
  struct KernelCopy {
    uint64_t version = 0;
    TimePoint expiry;
  };
  struct Mount {
    std::shared_ptr<Client> client = std::make_shared<Client>();
    mount::LeasedDirectories directories;
    /// By directory: the serial of its cached location, and that location's version.
    std::map<uint64_t, std::pair<uint64_t, uint64_t>> locations;
    std::map<nfs::DirectoryPart, KernelCopy> kernel_copies;
  };

  void send_request(uint64_t index, uint64_t id) {
    Mount& mount = mounts_[index];
    messages_.emplace_back([=, this, &mount, send_time = now_,
                            cursor = mount.directories.get_cursor(),
                            version = mount.directories.get_version()] {
      const auto result =
          table_.renew_lease(index, mount.client, {{}, cursor.epoch, cursor.serial}, now_);
      client::LeasedNode found{
          {.attributes = {.file_id = id, .change = versions_[{id}]}},
          client::DirectoryLease{
              .deadline = (send_time + kLease).time_since_epoch(),
              .epoch = result.epoch,
              .has_contents = table_.try_grant_part(index, {id}, now_),
              .parent_file_id = table_.try_grant_part(index, {id, true}, now_) ? 1U : 0U}};
      for (const auto& [part, epoch, serial] : result.recalls) {
        found.lease->recalls.push_back({serial, {0, part.directory_id, part.is_location}});
      }
      messages_.emplace_back([=, this, &mount, location_version = versions_[{id, true}]] {
        if (const uint64_t serial = mount.directories.store_result(
                found, std::to_string(location_version), version, now_)) {
          mount.locations[id] = {serial, location_version};
        }
      });
    });
  }

  void attempt_change() {
    const auto change = table_.request_change(kMountCount, {&*change_, 1}, now_);
    for (const auto& [client, recall] : change.recalls) {
      messages_.emplace_back([this, &mount = find_mount(client), recall = recall] {
        const auto copies =
            mount.directories.drop_part(recall.part.directory_id, recall.part.is_location);
        if (copies.node_id != 0) mount.kernel_copies.erase(recall.part);
        messages_.emplace_back([=, this] { table_.record_answer(recall, copies.expiry); });
      });
    }
    if (change.ready_time > now_) return;
    ++versions_[*std::exchange(change_, std::nullopt)];
    ++change_count;
  }

  void use_directory(Mount& mount, uint64_t id) {
    const auto check_copy = [&](nfs::DirectoryPart part, uint64_t version, Duration timeout) {
      ASSERT_EQ(version, versions_[part]) << "is_location=" << part.is_location;
      KernelCopy& copy = mount.kernel_copies[part];
      copy = {version, std::max(copy.expiry, now_ + 2 * timeout)};
      ++hit_count;
    };
    for (const auto& [part, copy] : mount.kernel_copies) {
      ASSERT_TRUE(now_ >= copy.expiry || copy.version == versions_[part]) << "in the kernel";
    }
    mount::LeasedDirectories& directories = mount.directories;
    if (!directories.is_lease_valid(now_) || random_() % 4 != 0) return;
    if (const client::Attributes* attributes = directories.find_attributes(id)) {
      check_copy({id}, attributes->change, directories.grant_attribute_timeout(id, id, now_));
    }
    const auto [serial, version] = mount.locations[id];
    if (directories.is_current({{}, id, serial}, now_)) check_copy({id, true}, version, {});
  }

  Mount& find_mount(const std::weak_ptr<Client>& client) { return mounts_[client.lock()->serial]; }

  std::mt19937_64 random_;
  TimePoint now_{100s};
  DirectoryCacheTable table_{kLease, 1};
  std::array<Mount, kMountCount> mounts_;
  std::map<nfs::DirectoryPart, uint64_t> versions_;
  std::optional<nfs::DirectoryPart> change_;
  std::vector<std::function<void()>> messages_;
};

TEST(DirectoryLeaseModelTest, NoUsableCopyIsOutOfDate) {
  size_t hit_count = 0;
  size_t change_count = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    LeaseModel model(seed);
    for (int step = 0; step < 3000; ++step) {
      model.run_step();
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " step=" << step;
    }
    hit_count += model.hit_count;
    change_count += model.change_count;
  }
  EXPECT_GT(hit_count, 100'000);
  EXPECT_GT(change_count, 10'000);
}

}  // namespace
}  // namespace rangefs
