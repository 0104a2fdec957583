#include "busy_cores.h"

#include <cmath>

namespace lab {
namespace {

using Clock = std::chrono::steady_clock;
constexpr std::chrono::milliseconds kPeriod{10};  // a thread works for a share of each

}  // namespace

BusyCores::BusyCores(double cores) {
  const auto count = static_cast<int>(std::ceil(cores));
  for (int i = 0; i < count; ++i) threads_.emplace_back([=, this] { work(cores / count); });
}

BusyCores::~BusyCores() { set_pace(-1); }

void BusyCores::set_pace(double pace) {
  if (pace_.exchange(pace) != pace) pace_.notify_all();
}

void BusyCores::work(double share_of_a_core) const {
  for (pace_.wait(0); pace_ >= 0; pace_.wait(0)) {
    const Clock::time_point began = Clock::now();
    while (Clock::now() < began + kPeriod * share_of_a_core * pace_.load()) continue;
    if (pace_ > 0) std::this_thread::sleep_until(began + kPeriod);
  }
}

}  // namespace lab
