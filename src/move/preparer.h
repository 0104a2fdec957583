#pragma once

#include "guest/tracking/memory_verifier.h"
#include "move/downtime_budget.h"
#include "move/peer_clock.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// Makes both ends of a move do some of the pause's work in advance: the quiet stop, the check of
// memory, hashing the Merkle tree, and the hypervisor's own slow work. It works in passes,
// concurrently with the transfer. An error fails the transfer. Loop only.
class Preparer {
 public:
  // The arguments must outlive it.
  Preparer(guest::LocalGuest& guest, guest::MemoryVerifier& verifier, DowntimeBudget& budget,
           transfer::PageSender& pages, net::Connection& destination)
      : guest_(guest),
        verifier_(verifier),
        budget_(budget),
        pages_(pages),
        destination_(destination) {}

  // Starts the first pass, which reads all memory. Only the first call does anything.
  void check_ahead();
  // The destination's part of that pass waits for this. It protects the memory there, after which
  // each page that arrives costs a fault, splits a huge page, and is read once more.
  void include_destination();
  // Starts a pass towards is_ready(), unless one is running or the last is recent.
  void refresh();
  void start_over() { ready_until_ = {}; }  // after a cancelled switchover
  void quiesce_again();                     // in the next pass

  // No pass is running, and one had just ended when the last round began, or has since. Only then
  // may the guest be paused.
  bool is_ready(Time round_began) const { return !running_ && round_began < ready_until_; }
  bool is_running() const { return running_; }
  std::optional<Time> running_since() const {
    return running_ ? std::optional(began_) : std::nullopt;
  }
  Task<> wait_for_pass(Time deadline);
  // Its user must wait for this, and close the connection first if it is in a hurry.
  Task<> finish();
  // Waits until no quiet stop is under way. True if one may have left the guest paused.
  Task<bool> wait_for_quiet_stop();
  Duration destination_core_wait() const { return destination_core_wait_; }  // in the last pass
  const PeerClock& destination_clock() const { return destination_clock_; }

 private:
  enum class Pass { kCheckOnly, kFinal };

  void start(Pass pass);
  bool had_much_to_check() const;
  Task<> run_pass(Pass pass);
  Task<> quiesce();
  Task<> prepare_source();
  Task<> prepare_destination(Pass pass);

  guest::LocalGuest& guest_;
  guest::MemoryVerifier& verifier_;
  DowntimeBudget& budget_;
  transfer::PageSender& pages_;
  net::Connection& destination_;

  enum class Quiet { kWanted, kUnderWay, kDone, kFailed };
  Quiet quiet_ = Quiet::kWanted;
  bool has_begun_ = false;
  bool includes_destination_ = false;
  bool has_checked_ = false;  // the first check also finds what was written before the move
  bool running_ = false;
  int slow_handovers_ = 0;
  Time began_{};  // the latest pass
  Time ready_until_{};
  PeerClock destination_clock_;
  Duration destination_core_wait_{};
  CondVar changed_;
};

}  // namespace gangway::move
