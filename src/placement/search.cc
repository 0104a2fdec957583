// The search is "ruin and recreate". Moving one guest at a time cannot save a rack its copy of an
// operating system, because the saving comes only when the last such guest leaves. So each step
// takes out a whole family (the guests that have one shared sample), puts it back greedily, and
// keeps the result if it is better.
#include <numeric>
#include <random>
#include <tuple>

#include "placement/layout.h"

namespace gangway::placement {
namespace {

// When several racks send, a destination that is nearly always busy makes them wait for each other
// now and then. Each second for which it is busy beyond this share of the drain costs kCrowding.
constexpr double kComfortableLoad = 0.75;
constexpr double kCrowding = 0.12;
constexpr double kByteWeight = 0.25;  // core bytes matter even where they cost no time

// A step of Layout::work() takes about a nanosecond.
constexpr double kWorkPerDrainSecond = 3e5;
constexpr double kMinWork = 2e6;
constexpr double kMaxWork = 3e8;
constexpr uint64_t kPackingWork = 50'000'000;
constexpr int kFruitlessSteps = 400;
constexpr int kSwapsPerStep = 4;

class Search {
 public:
  explicit Search(const Problem& problem) : problem_(problem), layout_(problem) {
    everyone_.resize(problem.movers.size());
    std::iota(everyone_.begin(), everyone_.end(), 0);
    weigh_sources();
  }

  Assignment run() {
    build();
    if (layout_.unplaced_memory() > 0) pack();
    const double work = std::clamp(measure().sending * kWorkPerDrainSecond, kMinWork, kMaxWork);
    const uint64_t end = layout_.work() + static_cast<uint64_t>(work);
    for (int fruitless = 0; fruitless < kFruitlessSteps && layout_.work() < end;) {
      bool better = improve();
      for (int i = 0; i < kSwapsPerStep; ++i) better |= swap_two();
      fruitless = better ? 0 : fruitless + 1;
    }
    return layout_.assignment();
  }

 private:
  using Movers = std::vector<int>;
  struct Measure {
    double sending = 0;                 // seconds for the busiest source
    double receiving = 0;               // and for the busiest destination
    double even = 0;                    // if all destinations were equally busy
    std::pair<uint64_t, double> score;  // less is better
  };

  // Finds how long the busiest source needs for each byte of the whole drain.
  void weigh_sources() {
    std::vector<double> bytes(problem_.racks.size());
    for (const auto& [flow, promised] : problem_.promised) bytes[flow.first] += promised;
    for (const int mover : everyone_) {
      bytes[problem_.movers[mover].source_rack] += layout_.fair_bytes(mover) + 1;
    }
    const double total = std::reduce(bytes.begin(), bytes.end());
    for (size_t rack = 0; rack < bytes.size(); ++rack) {
      sources_ += bytes[rack] > 0;
      seconds_per_byte_ =
          std::max(seconds_per_byte_, bytes[rack] / total / problem_.racks[rack].bytes_per_second);
    }
    least_seconds_ = total * seconds_per_byte_;
  }

  // The seconds for which a rack's uplink or its hosts would be busy, if the mover added `more`
  // bytes. Hosts need slack, since their shares are never even.
  double load(int rack, int mover = kNowhere, double more = 0) const {
    return std::max((layout_.bytes_in(rack) + more) / problem_.racks[rack].bytes_per_second,
                    layout_.host_seconds(rack, mover) / kComfortableLoad);
  }

  Measure measure() const {
    Measure m;
    double bytes = 0;
    double rate = 0;
    for (size_t rack = 0; rack < problem_.racks.size(); ++rack) {
      bytes += layout_.bytes_in(rack);
      m.receiving = std::max(m.receiving, load(rack));
      m.sending =
          std::max(m.sending, layout_.bytes_out(rack) / problem_.racks[rack].bytes_per_second);
      if (!layout_.room().hosts_of(rack).empty()) rate += problem_.racks[rack].bytes_per_second;
    }
    m.even = rate > 0 ? bytes / rate : 0;
    // The busiest source always counts. Otherwise a guess about the destinations' hosts would hide
    // the pages that it sends twice.
    const double seconds = std::midpoint(m.sending, std::max(m.sending, m.receiving));
    const double crowding = std::min(m.receiving, m.sending) - kComfortableLoad * m.sending;
    m.score = {layout_.unplaced_memory(), seconds + kByteWeight * bytes * seconds_per_byte_};
    if (sources_ > 1 && crowding > 0) m.score.second += crowding * (kCrowding + lopsidedness());
    return m;
  }

  // The share of all bytes that would have to go elsewhere for every source to divide its bytes
  // among the destinations alike. One that has run out of other destinations waits for its last.
  double lopsidedness() const {
    std::vector<double> out(problem_.racks.size()), in(problem_.racks.size());
    double total = 1;
    for (const auto& [flow, bytes] : layout_.flows()) {
      out[flow.first] += bytes;
      in[flow.second] += bytes;
      total += bytes;
    }
    double excess = 0;
    for (const auto& [flow, bytes] : layout_.flows()) {
      excess += std::max(0.0, bytes - out[flow.first] * in[flow.second] / total);
    }
    return excess / total;
  }

  // Into the cheapest rack that stays under `limit` seconds, or else the least loaded. Of equal
  // racks one that is in use wins, because the samples miss some sharing.
  void put_cheaply(int mover, double limit) {
    const auto& costs = layout_.costs(mover);
    std::tuple<bool, double, bool, double> best_rank;
    int best = kNowhere;
    for (size_t rack = 0; rack < costs.size(); ++rack) {
      const double after = load(rack, mover, costs[rack]);
      const bool over = after > limit;
      const std::tuple rank(over, over ? after : std::round(costs[rack]),
                            layout_.bytes_in(rack) < 1, after);
      if (best != kNowhere && rank >= best_rank) continue;
      const int host = layout_.tightest_host(mover, rack);
      if (host == kNowhere) continue;
      best = host;
      best_rank = rank;
    }
    layout_.put(mover, best);
  }

  void put_tightly(int mover) {
    const Room& room = layout_.room();
    int best = kNowhere;
    for (size_t rack = 0; rack < problem_.racks.size(); ++rack) {
      const int host = layout_.tightest_host(mover, rack);
      if (host == kNowhere) continue;
      if (best == kNowhere || room.free_memory(host) < room.free_memory(best)) best = host;
    }
    layout_.put(mover, best);
  }

  // Takes the movers out and has them put back. Undoes that unless `keep` likes the result.
  bool rearrange(const Movers& movers, const auto& put_back, const auto& keep) {
    Assignment before;
    for (const int mover : movers) before.push_back(layout_.assignment()[mover]);
    for (const int mover : movers) layout_.take(mover);
    for (const int mover : movers) {
      if (layout_.assignment()[mover] == kNowhere) put_back(mover);
    }
    if (keep()) return true;
    for (const int mover : movers) layout_.take(mover);
    for (size_t i = 0; i < movers.size(); ++i) {
      if (layout_.assignment()[movers[i]] == kNowhere) layout_.put(movers[i], before[i]);
    }
    return false;
  }

  bool rearrange_if_better(const Movers& movers, const auto& put_back) {
    auto bar = measure().score;
    bar.second *= 1 - 1e-6;
    return rearrange(movers, put_back, [&] { return measure().score < bar; });
  }

  void largest_first(Movers& movers) const {
    std::ranges::stable_sort(movers, std::greater(),
                             [&](int mover) { return problem_.movers[mover].memory; });
  }

  // Movers whose least sample under some hash is the same are probably alike.
  Movers alike_together() {
    const uint64_t salt = random_() | 1;
    std::vector<uint64_t> least(everyone_.size(), UINT64_MAX);
    for (const int mover : everyone_) {
      for (const int sample : layout_.shared_samples(mover)) {
        least[mover] = std::min(least[mover], (sample + 1) * salt);
      }
    }
    Movers movers = everyone_;
    std::ranges::shuffle(movers, random_);  // so that every source sends to every destination
    std::ranges::stable_sort(movers, {}, [&](int mover) { return least[mover]; });
    return movers;
  }

  void build() {
    const auto build_under = [&](double limit) {
      Movers movers = alike_together();
      if (layout_.unplaced_memory() > 0) largest_first(movers);
      rearrange_if_better(movers, [&](int mover) { put_cheaply(mover, limit); });
    };
    build_under(least_seconds_);
    const Measure first = measure();
    for (const double share : {kComfortableLoad, 1.0, 1.2}) {
      build_under(std::max(share * first.sending, first.even));
    }
  }

  // Looks for room for those left over, whatever it costs in bytes: empties a few hosts at a time
  // and refills them by best fit.
  void pack() {
    const Assignment before = layout_.assignment();
    const uint64_t unplaced_before = layout_.unplaced_memory();
    const uint64_t end = layout_.work() + kPackingWork;
    Movers movers = everyone_;
    largest_first(movers);
    for (int step = 0; step < 50 * kFruitlessSteps && layout_.work() < end; ++step) {
      const uint64_t bar = layout_.unplaced_memory();
      if (bar == 0 || !has_gaps()) break;
      if (step > 0) movers = on_some_hosts();
      rearrange(
          movers, [&](int mover) { put_tightly(mover); },
          [&] { return layout_.unplaced_memory() <= bar; });
    }
    if (layout_.unplaced_memory() < unplaced_before) return;
    for (const int mover : everyone_) layout_.take(mover);
    for (const int mover : everyone_) layout_.put(mover, before[mover]);
  }

  // Whether the free memory of all hosts together would hold a mover that is left over.
  bool has_gaps() const {
    uint64_t free = 0;
    for (size_t host = 0; host < problem_.hosts.size(); ++host) {
      free += layout_.room().free_memory(host);
    }
    return std::ranges::any_of(everyone_, [&](int mover) {
      return layout_.assignment()[mover] == kNowhere && problem_.movers[mover].memory <= free;
    });
  }

  // Those on a few hosts, and those left over: large ones first, but not strictly.
  Movers on_some_hosts() {
    Movers hosts = {kNowhere};
    for (int n = 2 + pick(3); n > 0; --n) hosts.push_back(layout_.assignment()[any_mover()]);
    std::vector<std::pair<double, int>> ranked;
    for (const int mover : everyone_) {
      if (std::ranges::count(hosts, layout_.assignment()[mover]) == 0) continue;
      ranked.emplace_back(problem_.movers[mover].memory * (1 + pick(200) / 100.0), mover);
    }
    std::ranges::sort(ranked, std::greater());
    Movers movers;
    for (const auto& [size, mover] : ranked) movers.push_back(mover);
    return movers;
  }

  // The relatives of a random mover: all of them, or those that are going to its rack.
  void add_family(Movers& movers) {
    const int founder = any_mover();
    const auto& samples = layout_.shared_samples(founder);
    movers.push_back(founder);
    if (samples.empty()) return;
    const bool anywhere = pick(2) == 0;
    const size_t first = movers.size();
    for (const int relative : layout_.movers_with(samples[pick(samples.size())])) {
      if (anywhere || rack_of(relative) == rack_of(founder)) movers.push_back(relative);
    }
    std::shuffle(movers.begin() + first, movers.end(), random_);
  }

  bool improve() {
    const Measure m = measure();
    Movers movers;
    const bool families = pick(3) > 0;
    for (int n = 1 + pick(families ? 2 : 6); n > 0; --n) {
      families ? add_family(movers) : movers.push_back(any_mover());
    }
    if (pick(2) == 0) largest_first(movers);
    const std::array limits = {m.receiving, m.receiving * 0.98, m.even, m.sending,
                               kComfortableLoad * m.sending};
    const double limit = std::max(limits[pick(limits.size())], m.even);
    // The first of a family decides where the rest go, so sometimes it is sent elsewhere.
    int forced = pick(2) == 0 ? problem_.hosts[pick(problem_.hosts.size())].rack : kNowhere;
    return rearrange_if_better(movers, [&](int mover) {
      const int rack = std::exchange(forced, kNowhere);
      const int host = rack == kNowhere ? kNowhere : layout_.tightest_host(mover, rack);
      host == kNowhere ? put_cheaply(mover, limit) : layout_.put(mover, host);
    });
  }

  bool swap_two() {
    const int a = any_mover();
    const int b = any_mover();
    if (rack_of(a) == rack_of(b) || rack_of(a) == kNowhere || rack_of(b) == kNowhere) return false;

    const std::array swapped = {rack_of(b), rack_of(a)};
    return rearrange_if_better({a, b}, [&](int mover) {
      layout_.put(mover, layout_.tightest_host(mover, swapped[mover == b]));
    });
  }

  int rack_of(int mover) const {
    const int host = layout_.assignment()[mover];
    return host == kNowhere ? kNowhere : problem_.hosts[host].rack;
  }
  int pick(size_t count) { return random_() % count; }
  int any_mover() { return pick(everyone_.size()); }

  const Problem& problem_;
  Layout layout_;
  Movers everyone_;
  int sources_ = 0;
  double seconds_per_byte_ = 0;
  double least_seconds_ = 0;
  std::mt19937_64 random_;
};

}  // namespace

Assignment search(const Problem& problem) {
  if (problem.movers.empty() || problem.hosts.empty()) {
    Assignment nowhere(problem.movers.size(), kNowhere);
    return nowhere;
  }
  return Search(problem).run();
}

}  // namespace gangway::placement
