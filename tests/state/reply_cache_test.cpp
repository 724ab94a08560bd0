#include "state/protocol_fixture.h"
#include "wire/extensions.h"
#include "wire/range_types.h"

namespace rangefs::nfs {
namespace {

using ReplyCacheTest = ProtocolTest;

TEST_F(ReplyCacheTest, FileDataLeavesSpaceForTransfersAndNewSlots) {
  constexpr uint32_t kSlotCount = 1024;
  constexpr uint32_t kReadSize = 8000;
  TestClient& holder = add_client("holder", 1000, /*is_library=*/true);
  ASSERT_EQ(holder.call_server(ExtensionsArgs{}).status, Status::kOk);
  const OpenFile ledger = holder.open_file("ledger");
  const OpenFile archive = holder.open_file("archive", kShareBoth | kWantNoDelegation);
  const std::string data(kReadSize, 'x');
  const WriteArgs write{archive.stateid, 0, Stability::kFileSync, data};
  ASSERT_EQ(holder.call_server(PutFhArgs{archive.filehandle}, write).status, Status::kOk);
  const auto call_cached = [](TestClient& client, uint32_t slot_id, const auto&... args) {
    const SequenceArgs sequence{client.session_id, 1, slot_id, slot_id, /*cache_this=*/true};
    return client.get_reply(client.send_without_sequence(sequence, args...)).status;
  };

  Status status = Status::kOk;
  for (int index = 0; status == Status::kOk; ++index) {
    TestClient& reader = add_client("reader " + std::to_string(index));
    reader.establish_session(kSlotCount);
    for (uint32_t slot_id = 0; slot_id < kSlotCount && status == Status::kOk; ++slot_id) {
      status =
          call_cached(reader, slot_id, PutFhArgs{archive.filehandle}, ReadArgs{.count = kReadSize});
    }
    reader.replace_connection();  // It has a copy of each reply.
  }
  EXPECT_EQ(status, Status::kRepTooBigToCache);

  std::deque<std::string> names;
  LockTransferArgs transfer{ledger.stateid, 1};
  for (uint64_t index = 0; index < 100; ++index) {
    transfer.owners.push_back(
        {names.emplace_back(std::to_string(index)), {{{index, index}, true}}});
  }
  EXPECT_EQ(call_cached(holder, 15, PutFhArgs{ledger.filehandle}, transfer), Status::kOk);
}

}  // namespace
}  // namespace rangefs::nfs
