#include "placement/rebalance.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

namespace gangway::placement {
namespace {

constexpr double kAveragedSeconds = 4;
constexpr double kMinObservedSeconds = 2;
// A host can be at its limit while its moves wait for this share of the time, since it works on
// other offers meanwhile. On separate machines such a host's moves waited for 20 to 55%, and the
// others' for over 90%.
constexpr double kWaitingAtTheLimit = 0.6;
// A slow mirror, holder or leader holds a host back too, but is replaced within a few seconds.
constexpr double kMinHeldBackSeconds = 6;

// Only a host below this share of its neighbours' speed loses guests. So a rack that is slow as a
// whole is left alone.
constexpr double kMaxShareOfTypical = 2.0 / 3;
// A guest changes hosts only if it would then arrive within this share of the time, and so many
// seconds earlier still. Speeds are estimates, and a redirected move has to start up again.
constexpr double kMaxShareOfTime = 0.8;
constexpr double kMinGainSeconds = 1;

// The median of the hosts that are measured and not slow, or 0.
double typical_speed(const std::vector<Arrivals::Host>& hosts) {
  std::vector<double> speeds;
  for (const auto& host : hosts) {
    if (host.bytes_per_second > 0 && !host.is_slow) speeds.push_back(host.bytes_per_second);
  }
  std::ranges::sort(speeds);
  return speeds.empty() ? 0 : speeds[speeds.size() / 2];
}

bool lags(const Arrivals::Host& host, double typical) {
  return host.is_slow ||
         (host.bytes_per_second > 0 && host.bytes_per_second < kMaxShareOfTypical * typical);
}

class Balancer {
 public:
  Balancer(Arrivals arrivals, const std::function<bool(int, int)>& give)
      : arrivals_(std::move(arrivals)), give_(give), work_(arrivals_.hosts.size()) {
    for (const auto& guest : arrivals_.guests) work_[guest.host] += guest.work * guest.share_left;
  }

  // The slowest hosts go first, since there may not be room for all.
  void run() {
    std::vector<int> hosts(work_.size());
    std::iota(hosts.begin(), hosts.end(), 0);
    std::erase_if(hosts, [&](int host) { return !lags(arrivals_.hosts[host], typical_); });
    for (const auto lateness = [&](int host) { return std::pair(is_slow(host), seconds(host)); };
         !hosts.empty();) {
      const int worst = std::ranges::max(hosts, {}, lateness);
      if (!relieve(worst)) std::erase(hosts, worst);
    }
  }

 private:
  bool is_slow(int host) const { return arrivals_.hosts[host].is_slow; }
  double speed(int host) const {
    const double measured = arrivals_.hosts[host].bytes_per_second;
    return measured > 0 ? measured : std::max(typical_, 1.0);
  }
  double seconds(int host, double more_work = 0) const {
    return (work_[host] + more_work) / speed(host);
  }

  // A slow host gives up all its guests, since their pauses would be long there too. A guest whose
  // move has not started changes hosts for nothing, so those go first.
  //
  // Any other host must itself hand on the pages that it has received, which takes it about as long
  // as receiving them did. So it keeps a move that is half done.
  bool relieve(int from) {
    if (!is_slow(from) && seconds(from) <= arrivals_.uplink_seconds + kMinGainSeconds) return false;
    const double worthwhile = kMaxShareOfTime * seconds(from) - kMinGainSeconds;
    std::vector<std::tuple<bool, double, int, int>> choices;
    for (int guest = 0; guest < std::ssize(arrivals_.guests); ++guest) {
      const auto& [host, work, share_left, source_seconds, has_started] = arrivals_.guests[guest];
      for (int to = 0; host == from && to < std::ssize(work_); ++to) {
        if (to == from || is_slow(to)) continue;
        const double handed_on = is_slow(from) ? 0 : work * (1 - share_left);
        const double there = seconds(to, work - handed_on) + handed_on / speed(from);
        const double here = is_slow(from) ? 0 : seconds(from, handed_on - work * share_left);
        if (!is_slow(from) &&
            (std::max(there, source_seconds) > worthwhile || here >= seconds(from)))
          continue;
        choices.emplace_back(has_started, here * here + there * there, guest, to);
      }
    }
    std::ranges::sort(choices);
    for (const auto& [has_started, cost, number, to] : choices) {
      if (!give_(number, to)) continue;
      Arrivals::Guest& guest = arrivals_.guests[number];
      work_[from] -= guest.work * guest.share_left;
      work_[to] += guest.work;
      guest.host = kGivenAway;
      return true;
    }
    return false;
  }

  static constexpr int kGivenAway = -1;  // the host of a guest that has just been given away

  Arrivals arrivals_;
  const std::function<bool(int, int)>& give_;
  const double typical_ = typical_speed(arrivals_.hosts);
  std::vector<double> work_;  // that is left, by host
};

}  // namespace

void SpeedMeter::observe(double seconds, double work, double waiting_share) {
  const double fade = std::exp(-seconds / kAveragedSeconds);
  observed_ += seconds;
  seconds_ = seconds_ * fade + seconds;
  work_ = work_ * fade + work;
  waited_ = waited_ * fade + seconds * waiting_share;
  held_back_ = waited_ > kWaitingAtTheLimit * seconds_ ? 0 : held_back_ + seconds;
}

double SpeedMeter::seen() const {
  return observed_ < kMinObservedSeconds ? 0 : std::max(work_ / seconds_, 1.0);
}

bool SpeedMeter::is_at_its_limit() const { return held_back_ >= kMinHeldBackSeconds; }

bool is_uneven(const std::vector<Arrivals::Host>& hosts) {
  const double typical = typical_speed(hosts);
  return std::ranges::any_of(hosts, [&](const auto& host) { return lags(host, typical); });
}

void rebalance(Arrivals arrivals, const std::function<bool(int guest, int host)>& give) {
  Balancer(std::move(arrivals), give).run();
}

}  // namespace gangway::placement
