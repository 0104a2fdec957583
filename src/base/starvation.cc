#include "base/starvation.h"

#include <atomic>
#include <ctime>
#include <thread>

#include "base/inbox.h"

namespace gangway {
namespace {

constexpr Duration kPingInterval = 20ms;
constexpr Duration kLate = 200ms;
constexpr Duration kGiveWayFor = 2s;
constexpr Duration kMaxWaitForReserved = 100ms;  // another guest's pause may need the job

// The loop takes no lock here, since the thread that holds it may itself be starved.
std::atomic<bool> pinging = false;
std::atomic<Time> pinged_at;
std::atomic<std::clock_t> cpu_at_ping;
std::atomic<Time> starved_until;
std::atomic<int> reservations = 0;

// A loop that is late because it is busy uses a whole core, and not a quarter.
void check_ping() {
  const Duration waited = now() - pinged_at.load();
  if (waited < kLate) return;
  const double used = static_cast<double>(std::clock() - cpu_at_ping) / CLOCKS_PER_SEC;
  if (used < to_seconds(waited) / 4) starved_until = now() + kGiveWayFor;
}

void ping_the_loop() {
  const Time last = pinged_at.exchange(now());
  if (now() < last + kPingInterval / 2) return;  // another thread has just done so
  cpu_at_ping = std::clock();
  pinging = true;
  inbox_of_the_loop().post([] {
    check_ping();
    pinging = false;
  });
}

}  // namespace

std::unique_lock<std::mutex> give_way_to_starved_loop() {
  static auto* one_at_a_time = new std::mutex;  // never destroyed, since threads are detached
  if (pinging) {
    check_ping();
  } else if (now() > pinged_at.load() + kPingInterval) {
    ping_the_loop();
  }
  if (now() >= starved_until.load()) return {};
  std::unique_lock turn(*one_at_a_time);
  // The loop goes first, but work must not stop for good.
  for (const Time end = now() + kGiveWayFor; pinging && now() < end;)
    std::this_thread::sleep_for(kPingInterval);
  return turn;
}

void give_way_to_reservations() {
  for (const Time end = now() + kMaxWaitForReserved; reservations > 0 && now() < end;)
    std::this_thread::sleep_for(2ms);
}

CoresReserved::CoresReserved() { ++reservations; }
CoresReserved::~CoresReserved() { --reservations; }

}  // namespace gangway
