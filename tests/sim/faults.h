#pragma once

#include "proto/ledger.pb.h"
#include "sim/world.h"
#include "sim/wrong_store.h"

namespace gangway::sim {

// Strikes at random: at moments in time, and just as a guest pauses or a commit is written. Every
// fault is undone after a while. It keeps within what the promises cover, so only one disk is ever
// damaged. A disk that has little room left stays so until the drain's garbage is gone.
class Faults {
 public:
  explicit Faults(uint64_t default_cap) : default_cap_(default_cap) {}

  void begin();
  // Strikes no more, and returns once all has been undone.
  void end();
  void resume_drains();
  // The present coordinator's machine loses its way to one rack or to all, but not to the store.
  // This alone is never undone, since another control host can do its work.
  void isolate_the_coordinator();
  // The whole cluster loses power, and one disk comes back empty.
  void blackout();

  // The cluster, at rest, meets a wrong store.
  void serve_wrong_store();

  WrongStore wrong_store;  // it strikes with the others only if it has a backup

 private:
  void strike_now_and_then();
  void watch_handovers();
  void fill_disk_before_commit(Machine& destination);
  void strike_before_commit(const proto::GuestRecord& guest);
  void strike(Machine& target);  // with one of this seed's kinds
  void strike(Machine& target, int kind);
  void lose_power(Machine& target, Duration length);
  void fail_disk(Machine& target, Duration length);
  void cut_off(Machine& target, Duration length);
  void undo_after(Duration length, std::function<void()> undo);

  const uint64_t default_cap_;
  bool striking_ = false;
  bool disk_damaged_ = false;
  int in_force_ = 0;
  std::vector<int> kinds_;  // each run has a few, so that they meet more often
};

}  // namespace gangway::sim
