#include "etcd/supervisor/wal.h"

#include <fcntl.h>

#include <boost/crc.hpp>

#include "etcd/supervisor/member.h"
#include "proto/store.pb.h"
#include "support/scratch.h"
#include "support/store_cluster.h"

namespace gangway::etcd {
namespace {

TEST(Wal, OnlyATornWriteEndsTheLogEarly) {
  StoreCluster cluster(1);
  const std::string middle(2000, 'm');
  const std::string last(2000, 'l');
  run([&]() -> Task<> {
    co_await cluster.healthy(1);
    co_await cluster.put("middle", middle);
    co_await cluster.put("last", last);
  });
  cluster.kill(0);
  const Path data = cluster.disk(0) / "store" / "etcd";
  const Path segment = data / "member" / "wal" / "0000000000000000-0000000000000000.wal";
  const File file = File::open(segment, O_RDWR);
  std::string sound(kMiB, 0);
  file.read_at(0, {reinterpret_cast<uint8_t*>(sound.data()), sound.size()});
  const LogEnd whole = read_log_end(data);
  ASSERT_TRUE(whole.has_history());

  // Each bit of the headers of one record in the middle, and of the end of the one before it.
  for (size_t at = sound.find(middle) - 120; at < sound.find(middle) + 8; ++at) {
    for (int bit = 0; bit < 8; ++bit) {
      file.write_at(at, as_bytes(std::string(1, static_cast<char>(sound[at] ^ 1 << bit))));
      const LogEnd end = read_log_end(data);
      ASSERT_TRUE(end.damaged || end == whole) << "bit " << bit << " of byte " << at;
    }
    file.write_at(at, as_bytes(sound.substr(at, 1)));
  }

  const size_t lost_sector = (sound.rfind(last) / 512 + 1) * 512;
  file.write_at(lost_sector, as_bytes(std::string(kMiB - lost_sector, 0)));
  const LogEnd torn = read_log_end(data);
  EXPECT_TRUE(torn.has_history() && torn < whole);
}

// etcd begins a new file after 64 MB. Each of these has one entry, and the first adds the learner.
TEST(Wal, ALearnerIsKnownHoweverManyFilesItsLogHas) {
  constexpr int kMetadata = 1, kEntry = 2, kCrc = 4, kAddVoter = 0, kAddLearner = 3;
  const Scratch scratch;
  std::filesystem::create_directories(scratch / "member/wal");
  boost::crc_optimal<32, 0x1edc6f41, 0xffff'ffff, 0xffff'ffff, true, true> crc;
  const auto frame = [&](int type, const std::string& data) {
    crc.process_bytes(data.data(), data.size());
    proto::WalRecord record;
    record.set_type(type);
    record.set_crc(crc.checksum());
    record.set_data(data);
    const uint64_t size = record.ByteSizeLong(), padding = (8 - size % 8) % 8;
    uint64_t head = size | padding << 56;
    return std::string(as_text(bytes_of(head))) + record.SerializeAsString() +
           std::string(padding, '\0');
  };
  const auto add_file = [&](uint64_t index, std::optional<int> type_of_change = {}) {
    proto::WalMetadata own;
    own.set_member(7);
    proto::WalEntry entry;
    entry.set_term(2);
    entry.set_index(index);
    if (type_of_change) {
      proto::WalMemberChange change;
      change.set_type(*type_of_change);
      change.set_member(own.member());
      entry.set_type(1);
      entry.set_data(change.SerializeAsString());
    }
    std::string bytes = frame(kCrc, "");
    bytes += frame(kMetadata, own.SerializeAsString());
    bytes += frame(kEntry, entry.SerializeAsString());
    scratch.write(fmt::format("member/wal/{}.wal", index), bytes);
    const LogEnd end = read_log_end(scratch / "");
    EXPECT_EQ(end.index, index);
    return end;
  };
  EXPECT_TRUE(add_file(1, kAddLearner).has_no_vote);
  for (const uint64_t index : {2, 3, 4}) EXPECT_TRUE(add_file(index).has_no_vote) << index;
  EXPECT_FALSE(add_file(5, kAddVoter).has_no_vote);
  for (const uint64_t index : {6, 7}) EXPECT_FALSE(add_file(index).has_no_vote) << index;

  scratch.write("member/wal/5.wal", "damage that hides the promotion");
  EXPECT_FALSE(add_file(8).has_no_vote);
  std::filesystem::remove(scratch / "member/wal/5.wal");
  EXPECT_FALSE(add_file(9).has_no_vote);
}

TEST(Wal, AnUntestedEtcdIsRefusedBeforeAnythingIsChanged) {
  const Scratch scratch;
  std::filesystem::permissions(scratch.write("etcd", "#!/bin/sh\necho etcd Version: 3.40.1\n"),
                               std::filesystem::perms::owner_all);
  const std::string path = std::getenv("PATH");
  setenv("PATH", (scratch / "").c_str(), 1);
  const SupervisorSettings settings{.data_dir = scratch / "data"};
  EXPECT_THAT([&] { const Member member(settings, {}); }, Fails(Error::kInvalid, "3.40.1"));
  setenv("PATH", path.c_str(), 1);
  EXPECT_FALSE(exists(settings.data_dir));
}

}  // namespace
}  // namespace gangway::etcd
