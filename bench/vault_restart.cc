// For how long does a host that restarts with a vault of the real size hold up its rack's moves?
//
//   TMPDIR=/var/tmp [FULL=1] [GB=45] [FRAME_KIB=128] build/bin/bench-vault-restart
//
// Small guests move to one host, one after another, while a neighbour comes back with 45 GB of the
// drain's logs. Only each frame's first block is written, unless FULL is set. All hosts share one
// thread here, so the figures are upper bounds.
#include <fcntl.h>

#include <random>

#include "ledger/rules/vault_keys.h"
#include "support/small_cluster.h"
#include "vault/frame.h"

namespace gangway {
namespace {

constexpr size_t kStoredPageSize = 2 * kKiB;

uint64_t setting(const char* fingerprint, uint64_t otherwise) {
  const char* text = std::getenv(fingerprint);
  return text != nullptr ? std::stoul(text) : otherwise;
}

// Returns the number of frames.
uint64_t write_log(SmallCluster& cluster, vault::LogId id) {
  const uint64_t log_size = setting("GB", 45) * 1'000'000'000 / 2;  // it mirrors another too
  const size_t frame_size = setting("FRAME_KIB", 128) * kKiB;
  const std::string secret = ledger::derive_log_key(MemoryLedger::rack_key("gang", "b"), id);
  const vault::LogKey key{id, vault::Cipher::fastest(secret)};
  create_directories(cluster.data_dir("b4") / "vault");
  const File file = File::open(cluster.data_dir("b4") / fmt::format("vault/gang.{:016x}.log", id),
                               O_WRONLY | O_CREAT);
  const std::string packed(frame_size - vault::kBlockSize / 2 - 256, 'x');
  const size_t written = setting("FULL", 0) != 0 ? frame_size : vault::kBlockSize;
  vault::Frame::Label label{.fingerprints =
                                std::vector<page::Fingerprint>(frame_size / kStoredPageSize)};
  std::mt19937_64 random(id);
  uint64_t frames = 0;
  for (; frames * frame_size < log_size; ++frames) {
    std::ranges::generate(label.fingerprints, std::ref(random));
    const auto frame =
        vault::Frame::make(key, label, as_bytes(packed), label.fingerprints.size() * kPageSize);
    file.write_at(frames * frame_size, frame.bytes().span().first(written));
  }
  file.sync();
  posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  return frames;
}

TEST(Bench, Restart) {
  SmallCluster cluster({"a1", "b1", "b2", "b3"});
  const uint64_t frames = write_log(cluster, 1) + write_log(cluster, 2);
  spdlog::set_level(spdlog::level::info);
  uint64_t pages = 0;
  const auto longest_move_within = [&](Duration time) {
    Duration longest{};
    for (const Time end = now() + time; now() < end; pages += 64) {
      const Time began = now();
      cluster.move(cluster.boot("a1", pages_from(1 + pages, 64)), "b1");
      longest = std::max(longest, now() - began);
    }
    return format_duration(longest);
  };
  fmt::print("{} frames; the longest move before: {}\n", frames, longest_move_within(2s));
  cluster.start_host("b4");
  std::string listing;
  for (int from = 0; from < 40; from += 4) {
    fmt::print("from {} s after the restart: {}\n", from, longest_move_within(4s));
    const std::string log = cluster.log();
    if (const size_t line = log.find("listed "); line != std::string::npos) {
      listing = log.substr(line, log.find('\n', line) - line);
    }
  }
  fmt::print("{}\n", listing);
}

}  // namespace
}  // namespace gangway
