#include "etcd/supervisor/wal.h"

#include <fcntl.h>

#include "etcd/supervisor/member.h"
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
