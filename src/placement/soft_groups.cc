// A soft group prefers its members on one host, or on separate ones. That is done last, and only by
// moves that fit, so that a preference never leaves a guest without a place.
#include <tuple>

#include "placement/room.h"

namespace gangway::placement {
namespace {

class SoftGroups {
 public:
  SoftGroups(const Problem& problem, Assignment assignment)
      : problem_(problem), assignment_(std::move(assignment)), room_(problem) {
    for (int mover = 0; mover < std::ssize(assignment_); ++mover) {
      if (assignment_[mover] == kNowhere) continue;
      room_.take(mover, assignment_[mover]);
      if (const int group = problem.movers[mover].soft_group; group != kNoGroup)
        members_[group].push_back(mover);
    }
  }

  Assignment run() {
    for (const auto& [number, movers] : members_) {
      const Problem::SoftGroup& group = problem_.soft_groups[number];
      group.is_together ? gather(group, movers) : scatter(group, movers);
    }
    return std::move(assignment_);
  }

 private:
  using Counts = std::map<int, int>;  // of a group's members, by host

  Counts count(const Problem::SoftGroup& group, const std::vector<int>& movers) const {
    Counts counts = group.members_on;
    for (const int mover : movers) ++counts[assignment_[mover]];
    return counts;
  }

  // A guest never leaves a preferred rack for another.
  bool may_take(int mover, int host) const {
    const auto is_preferred = [&](int each) {
      return problem_.racks[problem_.hosts[each].rack].is_preferred;
    };
    return room_.fits(mover, host) && (is_preferred(host) || !is_preferred(assignment_[mover]));
  }

  bool is_in_rack_of(int mover, int host) const {
    return problem_.hosts[host].rack == problem_.hosts[assignment_[mover]].rack;
  }

  void move(int mover, int host) {
    room_.give_back(mover, std::exchange(assignment_[mover], host));
    room_.take(mover, host);
  }

  // If the host is full, a guest that has no preference may change places with this one.
  bool try_to_move(int mover, int host) {
    const int before = assignment_[mover];
    if (may_take(mover, host)) {
      move(mover, host);
      return true;
    }
    for (int other = 0; other < std::ssize(assignment_); ++other) {
      if (assignment_[other] != host || problem_.movers[other].soft_group != kNoGroup) continue;
      room_.give_back(mover, before);
      room_.give_back(other, host);
      bool fits = may_take(mover, host);
      room_.take(mover, fits ? host : before);
      if (fits && !may_take(other, before)) {
        room_.give_back(mover, host);
        room_.take(mover, before);
        fits = false;
      }
      room_.take(other, fits ? before : host);
      if (!fits) continue;
      std::swap(assignment_[mover], assignment_[other]);
      return true;
    }
    return false;
  }

  // How many more of them the host has room for.
  int room_for(const std::vector<int>& movers, int host) {
    std::vector<int> taken;
    for (const int mover : movers) {
      if (assignment_[mover] == host) continue;
      if (!may_take(mover, host)) break;
      room_.take(taken.emplace_back(mover), host);
    }
    for (const int mover : taken) room_.give_back(mover, host);
    return std::ssize(taken);
  }

  // The hosts of the members that stay come first. The others go where most of them fit together.
  void gather(const Problem::SoftGroup& group, std::vector<int> movers) {
    const auto fill = [&](int host) {
      return std::erase_if(movers, [&](int mover) {
        return assignment_[mover] == host || try_to_move(mover, host);
      });
    };
    std::multimap<int, int, std::greater<>> by_members;
    for (const auto& [host, members] : group.members_on) {
      if (members > 0) by_members.emplace(members, host);
    }
    for (const auto& [members, host] : by_members) fill(host);
    while (movers.size() > 1) {
      Counts counts = count({}, movers);
      std::tuple<int, int, bool, int> best{};
      for (int host = 0; host < std::ssize(problem_.hosts); ++host) {
        best = std::max(best, {counts[host] + room_for(movers, host), counts[host],
                               is_in_rack_of(movers[0], host), -host});
      }
      if (fill(-std::get<3>(best)) == 0) return;
    }
  }

  // A guest keeps its rack if it can, since the search chose that for its pages.
  void scatter(const Problem::SoftGroup& group, const std::vector<int>& movers) {
    Counts counts = count(group, movers);
    for (const int mover : movers) {
      const int others = --counts[assignment_[mover]];
      std::vector<std::tuple<int, bool, int64_t, int>> better;
      for (int host = 0; others > 0 && host < std::ssize(problem_.hosts); ++host) {
        if (counts[host] >= others) continue;
        better.emplace_back(counts[host], !is_in_rack_of(mover, host),
                            -static_cast<int64_t>(room_.free_memory(host)), host);
      }
      std::ranges::sort(better);
      for (const auto& each : better) {
        if (try_to_move(mover, std::get<3>(each))) break;
      }
      ++counts[assignment_[mover]];
    }
  }

  const Problem& problem_;
  Assignment assignment_;
  Room room_;
  std::map<int, std::vector<int>> members_;  // the movers that have a place, by group
};

}  // namespace

Assignment follow_soft_groups(const Problem& problem, Assignment assignment) {
  if (problem.soft_groups.empty()) return assignment;
  return SoftGroups(problem, std::move(assignment)).run();
}

}  // namespace gangway::placement
