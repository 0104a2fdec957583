#include "transfer/send_window.h"

#include <gtest/gtest.h>

namespace gangway::transfer {
namespace {

constexpr size_t kOfferBytes = 2'000'000;

size_t width_of(const SendWindow& window) {
  size_t open = 0;
  while (window.has_room(open, /*urgent=*/false)) ++open;
  return open;
}

// The path holds `in_path` offers. Any more wait at the source, each for 25 ms.
size_t settled_width(SendWindow& window, size_t in_path) {
  for (int i = 0; i < 200; ++i) {
    const size_t open = width_of(window);
    window.on_accepted(
        {1024, kOfferBytes, open, static_cast<int>(open - std::min(open, in_path)) * 25ms});
  }
  return width_of(window);
}

TEST(SendWindow, FollowsTheDelayOfItsPathUpAndDown) {
  SendWindow window;
  window.set_cap(3'000'000'000);
  EXPECT_NEAR(settled_width(window, 20), 21.5, 1);
  EXPECT_NEAR(settled_width(window, 4), 5.5, 1);
  EXPECT_EQ(settled_width(window, 1000), SendWindow::kMaxOffers);
}

TEST(SendWindow, KeepsFewPagesOnOfferWhilePullsAreSlow) {
  SendWindow window;
  window.set_cap(3'000'000'000);
  settled_width(window, 1000);
  for (int i = 0; i < 30; ++i) window.on_accepted({.pages = 0, .open_offers = 32, .pull_time = 2s});
  EXPECT_LE(width_of(window) * window.pages_in_offer(), 64);
  EXPECT_EQ(settled_width(window, 1000), SendWindow::kMaxOffers);
  EXPECT_EQ(window.pages_in_offer(), 1024);
}

TEST(SendWindow, StaysWideOnAPathThatStallsNowAndThen) {
  SendWindow window;
  window.set_cap(80'000'000'000);
  const size_t width = settled_width(window, 1000);
  for (size_t i = 0; i < width; ++i)
    window.on_accepted({.pages = 1024, .open_offers = width, .pull_time = 700ms});
  EXPECT_GE(width_of(window), width / 4);
}

TEST(SendWindow, NarrowsWhilePagesQueueBeyondTheSource) {
  SendWindow window;
  window.set_cap(80'000'000'000);
  settled_width(window, 1000);
  for (int i = 0; i < 200; ++i) {
    const int open = width_of(window);
    window.on_accepted({.pages = 1024, .open_offers = size_t(open), .pull_time = open * 12ms});
  }
  EXPECT_NEAR(width_of(window), 12, 1);
}

TEST(SendWindow, StaysWithinItsMemory) {
  SendWindow window;
  window.set_cap(3'000'000'000);
  for (const uint64_t memory : {40 * kMiB, 2 * kMiB}) {
    window.set_memory(memory);
    EXPECT_EQ(settled_width(window, 1000) * window.pages_in_offer() * kPageSize, memory);
  }
}

TEST(SendWindow, JoinsOffersOnlyWhileItIsWideAndTheCapIsHigh) {
  SendWindow window;
  window.set_cap(20'000'000'000);
  EXPECT_EQ(window.joined(), 1);
  settled_width(window, 1000);
  EXPECT_EQ(window.joined(), 4);
  window.set_cap(2'000'000'000);
  EXPECT_EQ(window.joined(), 1);
  window.set_cap(20'000'000'000);
  window.set_memory(8 * kMiB);
  EXPECT_EQ(window.joined(), 1);
}

TEST(SendWindow, DoesNotGrowWhileItIsNotFull) {
  SendWindow window;
  window.set_cap(3'000'000'000);
  const size_t before = width_of(window);
  for (int i = 0; i < 100; ++i) window.on_accepted({10, 1000, 1, 0ms});
  EXPECT_EQ(width_of(window), before);
}

}  // namespace
}  // namespace gangway::transfer
