// All the hard cases at once, in whatever order the threads make of them.
#include <thread>

#include "support/small_cluster.h"

namespace gangway {
namespace {

constexpr size_t kGuests = 12;
constexpr size_t kPages = 600;
constexpr size_t kContents = 1500;  // few, so that the guests keep writing each other's pages

// Variants of one page differ in a single block, and so may go as deltas.
std::string any_page(std::mt19937& random) {
  const size_t content = random() % kContents;
  std::string page = page_numbered(content / 3);
  page[1000] ^= content % 3;
  return page;
}

std::string any_memory(std::mt19937& random) {
  std::string memory;
  for (size_t page = 0; page < kPages; ++page) memory += any_page(random);
  return memory;
}

// Writes to a copy, now and then behind the tracking's back, for as long as it runs.
class Scribbler {
 public:
  Scribbler(ScriptedCopy& copy, uint32_t seed)
      : thread_([&copy, seed, this](const std::stop_token& stop) {
          for (std::mt19937 random(seed); !stop.stop_requested();
               std::this_thread::sleep_for(1ms)) {
            const std::lock_guard lock(mutex_);
            if (halted_ || copy.state != ScriptedCopy::State::kRunning) continue;
            const PageNumber page = random() % kPages;
            random() % 4 == 0 ? copy.write_untracked(page, any_page(random))
                              : copy.write(page, any_page(random));
          }
        }) {}

  void halt() {
    const std::lock_guard lock(mutex_);
    halted_ = true;
  }

 private:
  std::mutex mutex_;
  bool halted_ = false;
  std::jthread thread_;
};

class ConcurrentMoves : public testing::TestWithParam<uint32_t> {};

TEST_P(ConcurrentMoves, OfBusyGuestsArrivesWhole) {
  SmallCluster cluster({"a1", "a2", "c1", "c2", "d1", "b1", "b2", "b3", "b4"});
  cluster.gang.set_fingerprint_bytes(GetParam());
  cluster.cap_bits_per_second = 400'000'000;
  std::mt19937 random(GetParam());
  std::list<Scribbler> scribblers;
  scribblers.emplace_back(cluster.boot("b4", any_memory(random)).on("b4"), random());

  std::vector<SmallCluster::Trip> trips;
  for (size_t i = 0; i < kGuests; ++i) {
    const std::string source = std::array{"a1", "a2", "c1", "c2", "d1"}[i % 5];
    const std::string destination = fmt::format("b{}", 1 + i % 4);
    auto& guest = cluster.boot(source, any_memory(random));
    Scribbler& scribbler = scribblers.emplace_back(guest.on(source), random());
    guest.cues.before_pause = [&scribbler] { scribbler.halt(); };
    guest.cues.on_arrival = [&guest, destination] {
      guest.on(destination).write(0, zero_pages(kPages / 2));
    };
    trips.push_back({guest, destination});
  }
  for (const proto::MoveRecord& move : cluster.move_together(trips)) {
    EXPECT_EQ(move.outcome(), proto::MoveRecord::COMMITTED) << move.reason();
    EXPECT_FALSE(move.stats().saw_failure());
  }
  EXPECT_EQ(cluster.resends('b'), 0);
  if (GetParam() == 8) EXPECT_EQ(cluster.arrivals('b'), cluster.distinct_arrivals('b'));
}
INSTANTIATE_TEST_SUITE_P(FingerprintBytes, ConcurrentMoves, testing::Values(2, 8));

}  // namespace
}  // namespace gangway
