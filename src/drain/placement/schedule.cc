// Each move gets a position from 0 to 1 in its source rack's part of the drain. Every flow (the
// moves from one rack to one other) is stretched over that whole range, so that each source has
// a choice of destinations until the end.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cmath>
#include <map>
#include <numbers>

#include "base/units.h"
#include "drain/placement/placement.h"

namespace gangway::drain {
namespace {

// Shares of the cap that a guest's writes would take, once compressed.
constexpr double kHeavyShare = 0.04;
constexpr double kSlowedShare = 0.8;

// Heavy writers go when others can fill the uplink during their last rounds, and leave time for a
// second attempt.
constexpr double kFirstHeavy = 0.1;
constexpr double kLastHeavy = 0.7;
constexpr double kRoomAtEnd = 2;  // for any move, in lengths of it

// For estimates; see journal/placement.md.
constexpr double kNameBytes = 8;         // to offer one page
constexpr double kMoveBytes = 24e3;      // its handshakes, device state and calls to the ledger
constexpr double kWireOverhead = 1.012;  // TLS, TCP and IP
constexpr double kUsableCap = 0.98;
constexpr double kMovesAtOnce = 4;
constexpr double kMostRewritten = 0.2;  // of a guest: most writes fall on pages that are sent last
constexpr double kEndsSeconds = 0.2;    // before the first page and after the last

using Moves = std::vector<Placement::Move*>;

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
    std::map<std::pair<int, int>, Moves> flows;
    std::map<int, Moves> heavy;
    for (auto& move : placement_.moves) {
      const int from = guest(move).source_rack;
      const Content& content = *guest(move).content;
      const double share = content.dirty_bytes_per_second * content.compressed_share / rate(move);
      move.heavy = share > kHeavyShare;
      move.slowed = share > kSlowedShare;
      (move.heavy ? heavy[from] : flows[{from, destination(move)}]).push_back(&move);
    }
    for (auto& [racks, flow] : flows) stretch(flow, 0, 1);
    const auto of_the_rest = [&](double position) {
      return position <= problem_.progress
                 ? 0
                 : (position - problem_.progress) / (1 - problem_.progress);
    };
    for (auto& [rack, writers] : heavy) {
      stretch(writers, of_the_rest(kFirstHeavy), of_the_rest(kLastHeavy));
    }
    std::ranges::stable_sort(placement_.moves, {},
                             [&](const auto& move) { return position_[move.mover]; });
    estimate();
    return std::move(placement_);
  }

 private:
  struct Load {
    double weight = 0;
    double nonzero_bytes = 0;
  };

  const Problem::Mover& guest(const Placement::Move& move) const {
    return problem_.movers[move.mover];
  }
  int destination(const Placement::Move& move) const { return problem_.hosts[move.host].rack; }
  double rate(const Placement::Move& move) const {
    return std::min(problem_.racks[guest(move).source_rack].bytes_per_second,
                    problem_.racks[destination(move)].bytes_per_second);
  }

  // A move's weight is the bytes that it must send wherever it comes in the order.
  void weigh() {
    absl::flat_hash_map<Sample, int> times;
    for (const auto& mover : problem_.movers) {
      for (const Sample sample : mover.content->samples) ++times[sample];
    }
    for (const auto& move : placement_.moves) {
      const Content& content = *guest(move).content;
      double bytes = content.unsampled_bytes;
      for (const Sample sample : content.samples) {
        bytes +=
            content.bytes_per_sample / (problem_.dedup == proto::Gang::RACK ? times[sample] : 1);
      }
      weight_[move.mover] = std::max(0.0, bytes) * content.compressed_share + kMoveBytes;
      leaving_[guest(move).source_rack].weight += weight_[move.mover];
      leaving_[guest(move).source_rack].nonzero_bytes += content.nonzero_bytes;
    }
  }

  // The share of its source rack's drain for which a move may last, as hosts or uplink allow.
  double length_of(const Placement::Move& move) const {
    const Load& all = leaving_.at(guest(move).source_rack);
    const Content& content = *guest(move).content;
    const double share = std::max(weight_[move.mover] / all.weight,
                                  content.nonzero_bytes / std::max(all.nonzero_bytes, 1.0));
    return kMovesAtOnce * share * (1 + 20 * content.dirty_bytes_per_second / rate(move));
  }

  // A guest whose pages are mostly at the destination keeps hosts busy and the uplink idle, so it
  // should move beside one that does the opposite. Steps of the golden ratio spread each kind
  // evenly. Long moves are drawn forward, so that none is left to finish alone, and the shortest
  // comes last.
  void mix(Moves& moves) {
    std::ranges::stable_sort(moves, std::greater(),
                             [&](const auto* move) { return weight_[move->mover]; });
    for (size_t rank = 0; rank < moves.size(); ++rank) {
      const double room = 1 - kRoomAtEnd * length_of(*moves[rank]);
      const double place = std::fmod(static_cast<double>(rank) * std::numbers::phi, 1);
      position_[moves[rank]->mover] = room > 0 ? place * room : room;
    }
    position_[std::ranges::min(moves, {}, [&](const auto* move) {
                return length_of(*move);
              })->mover] = 1;
    std::ranges::stable_sort(moves, {}, [&](const auto* move) { return position_[move->mover]; });
  }

  // Source hosts take turns.
  void stretch(Moves& moves, double from, double to) {
    mix(moves);
    absl::flat_hash_map<int, int> total, taken;
    for (const auto* move : moves) ++total[guest(*move).source_host];
    double all = 0;
    for (const auto* move : moves) {
      const int host = guest(*move).source_host;
      position_[move->mover] = (taken[host]++ + 0.5) / total[host];
      all += weight_[move->mover];
    }
    std::ranges::stable_sort(moves, {}, [&](const auto* move) { return position_[move->mover]; });
    double done = 0;
    for (const auto* move : moves) {
      position_[move->mover] = from + (to - from) * done / all;
      done += weight_[move->mover];
    }
  }

  void estimate() {
    absl::flat_hash_set<std::pair<int, Sample>> arrived;  // at a rack or a host
    placement_.bytes_in = placement_.bytes_out = std::vector<double>(problem_.racks.size());
    for (const auto& [flow, bytes] : problem_.promised) {
      placement_.bytes_out[flow.first] += bytes;
      placement_.bytes_in[flow.second] += bytes;
    }
    for (int rack = 0; rack < std::ssize(problem_.racks); ++rack) {
      if (problem_.dedup != proto::Gang::RACK) continue;
      for (const Sample sample : problem_.racks[rack].held) arrived.emplace(rack, sample);
    }
    for (auto& move : placement_.moves) {
      const Content& content = *guest(move).content;
      const int scope = problem_.dedup == proto::Gang::RACK ? destination(move) : move.host;
      double fresh = content.unsampled_bytes;
      for (const Sample sample : content.samples) {
        if (arrived.emplace(scope, sample).second) fresh += content.bytes_per_sample;
      }
      fresh = problem_.dedup == proto::Gang::OFF ? content.nonzero_bytes : std::max(0.0, fresh);
      move.shared_bytes = content.nonzero_bytes - fresh;
      if (destination(move) == guest(move).source_rack) continue;
      const double names = content.nonzero_bytes / kPageSize * kNameBytes;
      const double lasts = kMovesAtOnce * fresh * content.compressed_share / rate(move);
      fresh +=
          std::min(content.dirty_bytes_per_second * lasts, kMostRewritten * content.nonzero_bytes);
      move.core_bytes = (fresh * content.compressed_share + names + kMoveBytes) * kWireOverhead;
      placement_.bytes_out[guest(move).source_rack] += move.core_bytes;
      placement_.bytes_in[destination(move)] += move.core_bytes;
    }
    for (size_t rack = 0; rack < problem_.racks.size(); ++rack) {
      const double bytes = std::max(placement_.bytes_out[rack], placement_.bytes_in[rack]);
      const double seconds = bytes / (kUsableCap * problem_.racks[rack].bytes_per_second);
      placement_.seconds = std::max(placement_.seconds, seconds + kEndsSeconds);
    }
  }

  const Problem& problem_;
  Placement placement_;
  std::vector<double> position_, weight_;  // by mover
  std::map<int, Load> leaving_;            // by rack
};

}  // namespace

Placement schedule(const Problem& problem, const Assignment& assignment) {
  return Scheduler(problem, assignment).run();
}

}  // namespace gangway::drain
