// The order of the moves, and the estimate of what each will send.
//
// Each source rack's moves are ordered greedily. The next is always the one that is most pressing:
// because it is long, or because its source host, its destination host or its destination rack has
// the most work left. So long moves start first and on different hosts, and every source keeps a
// choice of hosts and racks until the end. Guests that send little for their size are mixed with
// those that send much, since alone they would keep the hosts busy and the uplink idle.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <numeric>

#include "base/units.h"
#include "placement/placement.h"

namespace gangway::placement {
namespace {

// About this many moves of a rack run at once, so a move lasts this many times its share.
constexpr double kMovesAtOnce = 4;
// A guest whose writes would take this share of the cap may have to be throttled.
constexpr double kThrottledShare = 0.8;

// For estimates; see journal/placement.md.
constexpr double kFingerprintBytes = 8;  // to offer one page
constexpr double kMoveBytes = 24e3;      // its handshakes, device state and calls to the ledger
constexpr double kWireOverhead = 1.012;  // TLS, TCP and IP
constexpr double kUsableCap = 0.98;
constexpr double kMaxRewritten = 0.2;  // of a guest: most writes fall on pages that are sent last
constexpr double kEndsSeconds = 0.2;   // before the first page and after the last
// A writer's rounds, as in move/precopy_policy.cc. See journal/forecasts.md.
constexpr double kLastRoundSeconds = 0.1;  // what is left then goes in the pause
constexpr int kStalledRounds = 2;          // before it is throttled
constexpr double kThrottledWriteShare = 1.0 / 3;
// What a host says of its speed allows for a thin link. Its cores alone could do this many times
// that.
constexpr double kMaxHostHeadroom = 4;
// A source reads its local disks for their copies, even if they are staged, and again for its last
// check. No host measures its disk, so this is the speed of a common SSD. See
// journal/disk-queue.md.
constexpr double kReadsOfDisk = 2, kDiskBytesPerSecond = 600e6;

// The work that is left for each of several hosts or racks.
class Backlog {
 public:
  void add(size_t key, double work) {  // all of it first, and then negative amounts as it is done
    left_.resize(std::max(left_.size(), key + 1));
    total_.resize(left_.size());
    left_[key] += work;
    total_[key] = std::max(total_[key], left_[key] + 1);
    most_ = std::max(most_, total_[key]);
  }
  double over_the_largest(size_t key) const { return left_[key] / most_; }
  double over_its_own(size_t key) const { return left_[key] / total_[key]; }

 private:
  std::vector<double> left_, total_;
  double most_ = 0;
};

class Scheduler {
 public:
  Scheduler(const Problem& problem, const Assignment& assignment)
      : problem_(problem), position_(assignment.size()), weight_(assignment.size()) {
    for (int mover = 0; mover < std::ssize(assignment); ++mover) {
      if (assignment[mover] == kNowhere) {
        placement_.unplaced.push_back(mover);
      } else {
        placement_.moves.push_back({.mover = mover, .host = assignment[mover]});
      }
    }
  }

  Placement run() {
    weigh();
    std::map<int, std::vector<Move>> leaving;
    for (const Move& move : placement_.moves) leaving[guest(move).source_rack].push_back(move);
    for (const auto& [rack, moves] : leaving) order(moves);
    std::ranges::stable_sort(placement_.moves, {},
                             [&](const Move& move) { return position_[move.mover]; });
    estimate();
    estimate_hosts();
    estimate_disks();
    return std::move(placement_);
  }

 private:
  using Move = Placement::Move;

  const Problem::Mover& guest(const Move& move) const { return problem_.movers[move.mover]; }
  int destination(const Move& move) const { return problem_.hosts[move.host].rack; }
  double rate(const Move& move) const {
    return std::min(problem_.racks[guest(move).source_rack].bytes_per_second,
                    problem_.racks[destination(move)].bytes_per_second);
  }
  double write_share(const Move& move) const {
    return guest(move).content->write_bytes_per_second() / rate(move);
  }

  // A move's weight is the bytes that it must send wherever it comes in the order.
  void weigh() {
    absl::flat_hash_map<Sample, int> times;
    for (const auto& mover : problem_.movers) {
      for (const Sample sample : mover.content->samples) ++times[sample];
    }
    for (const Move& move : placement_.moves) {
      const Content& content = *guest(move).content;
      double bytes = content.unsampled_bytes;
      for (const Sample sample : content.samples) {
        bytes +=
            content.bytes_per_sample / (problem_.dedup == proto::Gang::RACK ? times[sample] : 1);
      }
      weight_[move.mover] = std::max(0.0, bytes) * content.compressed_share + kMoveBytes +
                            guest(move).written_file_bytes;
    }
  }

  // A writer's rounds make its move longer.
  double length(const Move& move) const {
    return guest(move).content->host_work(weight_[move.mover]) *
           (1 + kMovesAtOnce * write_share(move));
  }

  // Gives each of one rack's moves a position from 0 to 1.
  void order(const std::vector<Move>& moves) {
    struct Candidate {
      int mover, source, host, rack;
      double length;
      double uplink_work, host_work;  // the second is done even for pages that do not cross
    };
    enum { kUplink, kHosts };
    Backlog sources, hosts, racks, kinds;
    const auto count = [&](const Candidate& move, double sign) {
      sources.add(move.source, sign * move.length);
      hosts.add(move.host, sign * move.length);
      racks.add(move.rack, sign * move.uplink_work);
      kinds.add(kUplink, sign * move.uplink_work);
      kinds.add(kHosts, sign * move.host_work);
    };
    std::vector<Candidate> waiting;
    double all = 0;
    for (const Move& move : moves) {
      waiting.push_back({move.mover, guest(move).source_host, move.host, destination(move),
                         length(move), weight_[move.mover], guest(move).content->host_work(0)});
      count(waiting.back(), +1);
      all += length(move);
    }
    std::vector<double> urgency;
    for (double done = 0; !waiting.empty(); urgency.clear()) {
      const double uplink_lag = 1 - kinds.over_its_own(kHosts) / kinds.over_its_own(kUplink);
      for (const Candidate& move : waiting) {
        const double density = move.uplink_work / (move.uplink_work + move.host_work);
        urgency.push_back(kMovesAtOnce * (move.length / (all - done) + uplink_lag * density) +
                          sources.over_the_largest(move.source) +
                          hosts.over_the_largest(move.host) + racks.over_its_own(move.rack));
      }
      const auto next = waiting.begin() + (std::ranges::max_element(urgency) - urgency.begin());
      position_[next->mover] = done / all;
      done += next->length;
      count(*next, -1);
      waiting.erase(next);
    }
  }

  // For each source rack, the shares of the uplink that its heaviest writers need, largest first.
  std::map<int, std::vector<double>> heaviest_writers() const {
    std::map<int, std::vector<double>> shares;
    for (const Move& move : placement_.moves)
      shares[guest(move).source_rack].push_back(hot_write_share(move));
    for (auto& [rack, all] : shares) {
      std::ranges::sort(all, std::greater());
      all.resize(std::min<size_t>(all.size(), kMovesAtOnce));
    }
    return shares;
  }
  double hot_write_share(const Move& move) const {
    const Content& content = *guest(move).content;
    const bool crosses = destination(move) != guest(move).source_rack;
    return crosses && content.dirty_bytes_per_second > 0
               ? write_share(move) *
                     std::min(1.0, content.hot_bytes / content.dirty_bytes_per_second)
               : 0;
  }

  // The memory that a move sends again. Its hot pages go last, and each round then sends those that
  // were written during the one before. `crowd` has the writers that may share the uplink with it.
  double bytes_in_rounds(const Move& move, const std::vector<double>& crowd) const {
    const Content& content = *guest(move).content;
    const double own = hot_write_share(move);
    if (own == 0) return 0;
    double share = std::reduce(crowd.begin(), crowd.end());
    if (own < crowd.back()) share += own - crowd.back();
    const double last = kLastRoundSeconds * rate(move) / content.compressed_share;
    double bytes = 0;
    int stalled = 0;
    for (double left = content.hot_bytes * std::min(share, 1.0); left > last;) {
      bytes += left;
      if (share > kThrottledShare && ++stalled > kStalledRounds) share = kThrottledWriteShare;
      left *= std::min(share, 1.0);
    }
    return bytes;
  }

  // Nobody has said how much of a staged disk has changed, so it counts as unchanged.
  double file_bytes(const Move& move, int scope,
                    absl::flat_hash_set<std::pair<int, int>>& arrived) const {
    const bool is_staged = guest(move).staged_rack == destination(move);
    double bytes = guest(move).written_file_bytes - (is_staged ? guest(move).staged_file_bytes : 0);
    for (const auto& [file, size] : guest(move).read_file_bytes) {
      const bool is_there = is_staged && guest(move).staged_files.contains(file);
      if (arrived.emplace(scope, file).second && !is_there) bytes += size;
    }
    return bytes;
  }

  void estimate() {
    const auto writers = heaviest_writers();
    absl::flat_hash_set<std::pair<int, Sample>> arrived;  // at a rack or a host
    absl::flat_hash_set<std::pair<int, int>> arrived_files;
    placement_.bytes_in = placement_.bytes_out = std::vector<double>(problem_.racks.size());
    for (const auto& [flow, bytes] : problem_.promised) {
      placement_.bytes_out[flow.first] += bytes;
      placement_.bytes_in[flow.second] += bytes;
    }
    for (int rack = 0; rack < std::ssize(problem_.racks); ++rack) {
      if (problem_.dedup != proto::Gang::RACK) continue;
      for (const Sample sample : problem_.racks[rack].held) arrived.emplace(rack, sample);
    }
    for (Move& move : placement_.moves) {
      const Content& content = *guest(move).content;
      const int scope = problem_.dedup == proto::Gang::RACK ? destination(move) : move.host;
      double fresh = content.unsampled_bytes;
      for (const Sample sample : content.samples) {
        if (arrived.emplace(scope, sample).second) fresh += content.bytes_per_sample;
      }
      fresh = problem_.dedup == proto::Gang::OFF ? content.nonzero_bytes : std::max(0.0, fresh);
      move.shared_bytes = content.nonzero_bytes - fresh;
      move.throttled = write_share(move) > kThrottledShare;
      const double saved = fresh * content.compressed_share * content.similarity_saving;
      const double lasts = kMovesAtOnce * fresh * content.compressed_share / rate(move);
      const double in_first_pass =
          std::min(content.dirty_bytes_per_second * lasts, kMaxRewritten * content.nonzero_bytes);
      fresh += std::max(in_first_pass, bytes_in_rounds(move, writers.at(guest(move).source_rack)));
      const double names = content.nonzero_bytes / kPageSize * kFingerprintBytes;
      const double sent = (fresh * content.compressed_share + names + kMoveBytes +
                           file_bytes(move, scope, arrived_files)) *
                          kWireOverhead;
      move.work = content.host_work(sent);
      move.host_seconds = move.work / std::min(guest(move).source_bytes_per_second,
                                               problem_.hosts[move.host].bytes_per_second);
      if (destination(move) == guest(move).source_rack) continue;
      move.similarity_bytes = saved * kWireOverhead;
      move.core_bytes = sent - move.similarity_bytes;
      placement_.bytes_out[guest(move).source_rack] += move.core_bytes;
      placement_.bytes_in[destination(move)] += move.core_bytes;
    }
    for (size_t rack = 0; rack < problem_.racks.size(); ++rack) {
      const double bytes = std::max(placement_.bytes_out[rack], placement_.bytes_in[rack]);
      const double seconds = bytes / (kUsableCap * problem_.racks[rack].bytes_per_second);
      placement_.seconds = std::max(placement_.seconds, seconds + kEndsSeconds);
    }
  }

  void estimate_hosts() {
    absl::flat_hash_map<int, double> sources, destinations;
    for (const Move& move : placement_.moves) {
      sources[guest(move).source_host] += move.host_seconds;
      destinations[move.host] += move.host_seconds;
      for (const int mirror : problem_.hosts[move.host].mirrors)
        destinations[mirror] += move.host_seconds;
    }
    for (const auto* hosts : {&sources, &destinations}) {
      for (const auto& [host, seconds] : *hosts) {
        placement_.host_seconds = std::max(placement_.host_seconds, seconds);
      }
    }
    placement_.seconds = std::max(placement_.seconds, placement_.host_seconds / kMaxHostHeadroom);
  }

  void estimate_disks() {
    absl::flat_hash_map<int, double> sources;
    for (const Move& move : placement_.moves) {
      double& seconds = sources[guest(move).source_host];
      seconds += kReadsOfDisk * guest(move).disk_bytes / kDiskBytesPerSecond;
      placement_.seconds = std::max(placement_.seconds, seconds);
    }
  }

  const Problem& problem_;
  Placement placement_;
  std::vector<double> position_, weight_;  // by mover
};

}  // namespace

Placement schedule(const Problem& problem, const Assignment& assignment) {
  return Scheduler(problem, assignment).run();
}

}  // namespace gangway::placement
