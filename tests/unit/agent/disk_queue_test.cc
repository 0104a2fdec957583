#include "agent/disks/disk_queue.h"

#include <gmock/gmock.h>

#include <deque>

#include "support/waiting.h"

namespace gangway::agent {
namespace {

using testing::ElementsAre;

constexpr size_t kBatch = 2 * kMiB;

// A disk that works on some requests at once, and on the others in the order of their arrival.
struct Model {
  size_t channels = 1;
  Duration per_request;
};
struct Outcome {
  double share_of_full_speed;
  Duration longest_wait;  // for a free channel
};

Outcome copy_on(const Model& disk) {
  constexpr int kRequests = 4000;
  DiskWindow window;
  std::vector<Duration> free_at(disk.channels);
  std::deque<std::pair<Duration, Duration>> under_way;  // when each began, and when it ends
  Duration at{}, longest_wait{};
  for (int done = 0; done < kRequests; ++done) {
    while ((under_way.size() + 1) * kBatch <= window.bytes()) {
      Duration& channel = *std::ranges::min_element(free_at);
      longest_wait = std::max(longest_wait, channel - at);
      channel = std::max(channel, at) + disk.per_request;
      under_way.emplace_back(at, channel);
    }
    at = under_way.front().second;
    window.after_request(kBatch, at - under_way.front().first, /*was_full=*/true);
    under_way.pop_front();
  }
  return {to_seconds(kRequests * disk.per_request) / disk.channels / to_seconds(at), longest_wait};
}

TEST(DiskWindows, KeepTheQueueOfADiskShortAndTheDiskBusy) {
  for (const Duration per_request : {1ms, 2ms, 15ms}) {
    const Outcome outcome = copy_on({.per_request = per_request});
    EXPECT_GT(outcome.share_of_full_speed, 0.99);
    EXPECT_LE(outcome.longest_wait, 3 * per_request);
  }
}

TEST(DiskWindows, FillStorageThatIsSlowButParallel) {
  EXPECT_GT(copy_on({.channels = 12, .per_request = 30ms}).share_of_full_speed, 0.95);
}

TEST(DiskWindows, GiveWayToOtherUsersOfTheDisk) {
  DiskWindow window;
  for (int i = 0; i < 100; ++i) window.after_request(kBatch, 1ms, /*was_full=*/true);
  EXPECT_EQ(window.bytes(), DiskWindow::kMost);
  for (int i = 0; i < 32; ++i) window.after_request(kBatch, 20ms, /*was_full=*/true);
  EXPECT_EQ(window.bytes(), DiskWindow::kLeast);
}

TEST(DiskWindows, DoNotGrowWhileTheNetworkIsTheLimit) {
  DiskWindow window;
  for (int i = 0; i < 100; ++i) window.after_request(kBatch, 1ms, /*was_full=*/false);
  EXPECT_EQ(window.bytes(), DiskWindow::kLeast);
}

// Its requests last until the test ends them.
class DiskQueues : public testing::Test {
 protected:
  Task<> ask(int request, dev_t disk = 1) {
    all_.start(queue_.run(disk, DiskWindow::kLeast, [this, request]() -> Task<Duration> {
      begun_.push_back(request);
      co_await changed_.until([&] { return ended_ >= request; });
      if (request == failing_) throw Error(Error::kFailed, "no such sector");
      co_return 10ms;
    }));
    return settle();
  }
  Task<> end_until(int request) {
    ended_ = request;
    changed_.notify();
    return settle();
  }
  static Task<> settle() {
    for (int turns = 0; turns < 50; ++turns) co_await sleep(0s);
  }

  DiskQueue queue_;
  TaskGroup all_;
  CondVar changed_;
  std::vector<int> begun_;
  int ended_ = 0, failing_ = 0;
};

TEST_F(DiskQueues, AdmitInOrderAndLetNoDiskWaitForAnother) {
  const auto test = [&]() -> Task<> {
    failing_ = 1;
    for (const int request : {1, 2, 3}) co_await ask(request);
    co_await ask(4, /*disk=*/2);
    EXPECT_THAT(begun_, ElementsAre(1, 4));
    co_await end_until(1);
    EXPECT_THAT(begun_, ElementsAre(1, 4, 2));
    co_await end_until(4);
    EXPECT_TRUE(co_await try_await(all_.join()));
    EXPECT_THAT(begun_, ElementsAre(1, 4, 2, 3));
  };
  result_of(test());
}

TEST_F(DiskQueues, AdmitNothingUntilTheLastPauseHasEnded) {
  const auto test = [&]() -> Task<> {
    for (const int request : {1, 2}) co_await ask(request);
    const Time too_late = now() + DiskQueue::kLongestHold;
    auto one = queue_.hold(), other = queue_.hold();
    co_await end_until(2);
    one.reset();
    co_await settle();
    EXPECT_TRUE(begun_.size() == 1 || now() >= too_late);
    other.reset();
    co_await settle();
    EXPECT_THAT(begun_, ElementsAre(1, 2));
    co_await all_.join();
  };
  result_of(test());
}

TEST_F(DiskQueues, GoOnBesideAPauseThatIsStuck) {
  const auto test = [&]() -> Task<> {
    const auto stuck = queue_.hold();
    ended_ = 1;
    co_await ask(1);
    co_await all_.join();
    EXPECT_THAT(begun_, ElementsAre(1));
  };
  result_of(test());
}

}  // namespace
}  // namespace gangway::agent
