#pragma once

#include <map>
#include <set>

#include "control/scheduler/decide.h"

namespace gangway::control {

// Adds up what a Situation's moves take from each host and uplink, and says where another fits. It
// is a part of decide().
class Loads {
 public:
  using Guest = Situation::Guest;

  explicit Loads(const Situation& situation);  // which must outlive this object
  // Takes a guest out before it changes, with a `sign` of -1, and puts it back afterwards.
  void count(const Guest& guest, int sign);

  // Whether the guest's source and both uplinks could take its move.
  bool has_room_on_path(const Guest& guest) const;
  bool has_room(int host, const Guest& guest) const;  // at either end
  // The same for an open move, which its cores may be carrying already.
  bool has_a_slot(int host, const Guest& guest) const;
  // Whether the host's moves are as slow as they are for another reason than the uplinks.
  bool holds_its_moves_back(int host) const;

  int moves_of(int host) const { return hosts_[host].moves; }
  static constexpr int kAllRacks = -1;
  int moves_of_drain(int drain, int rack = kAllRacks) const;  // out of that rack
  double work_bound_for(int host) const { return hosts_[host].bound_work; }
  double waiting_work_on(int host) const { return hosts_[host].waiting_work; }
  double waiting_seconds_out_of(int rack) const {
    return racks_[rack].waiting_bytes / situation_.caps[rack];
  }

 private:
  struct Host {
    int machine = 0;
    int moves = 0;
    int ending = 0;
    int unproven = 0;  // large moves that are starting
    double waiting_work = 0, bound_work = 0;
    // Of the moves that have shown their pace.
    int measured = 0;
    double work_left = 0, work_per_second = 0, waiting = 0;
  };
  struct Machine {  // it counts the ends of domains' moves
    int ends = 0, starting = 0, alone = 0;
  };
  struct Rack {
    double out = 0, in = 0;  // moves, each by its weight
    int emulated = 0;        // that are sending
    int heavy_writers = 0;
    double best_speed = 0;  // of any of its moves, in work a second
    double waiting_bytes = 0, bytes_left = 0;
  };

  int rack_of(int host) const { return situation_.hosts[host].rack; }
  void count_end(int host, const Guest& guest, int sign);
  void count_on_uplinks(const Guest& guest, int sign);
  double weight_of(const Guest& guest, double cap) const;
  bool is_excused(const Guest& guest) const;
  bool is_heavy_writer(const Guest& guest) const;
  bool has_enough_to_send(int host) const;
  bool shares_an_uplink_with_many(const Guest& guest) const;
  bool fits_between(int host, const Guest& guest) const;
  bool has_cores(int host, const Guest& guest) const;

  const Situation& situation_;
  std::vector<Host> hosts_;
  std::vector<Machine> machines_;
  std::vector<Rack> racks_;
  std::map<std::pair<int, int>, int> of_drain_;
  // A source notices its destination's silence before that host's rack does. But it may be lying,
  // or be the one that is cut off, so its word closes that host only to its own guests.
  std::set<std::pair<int, int>> unheard_;
};

}  // namespace gangway::control
