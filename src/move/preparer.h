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

  // Starts a pass that checks only these chunks, which the transfer has left behind. The first
  // makes the quiet stop, so that the transfer's own reads count from then on. Only if
  // may_check_behind().
  void check_behind(std::vector<guest::PageRange> chunks);
  bool may_check_behind() const { return !running_ && !has_begun_; }
  // Starts the pass that reads the rest of the memory. Only the first call does anything.
  void check_ahead();
  // Starts a pass towards is_ready(), unless one is running or the last is recent.
  void refresh();
  void start_over();     // the passes so far no longer count
  void quiesce_again();  // in the next pass
  // Notes a round that has ended. Returns how many pages the destination may not have checked.
  size_t note_sent(size_t pages) { return sent_since_pass_ += pages; }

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
  enum class Pass { kBehind, kCheckOnly, kFinal };

  void start(Pass pass);
  bool had_much_to_check() const;
  Task<> run_pass(Pass pass);
  Task<> quiesce();
  Task<> prepare_source();
  Task<> mark_stale(Task<std::vector<PageNumber>> check);
  Task<> prepare_destination(Pass pass);

  guest::LocalGuest& guest_;
  guest::MemoryVerifier& verifier_;
  DowntimeBudget& budget_;
  transfer::PageSender& pages_;
  net::Connection& destination_;

  enum class Quiet { kWanted, kUnderWay, kDone, kFailed };
  Quiet quiet_ = Quiet::kWanted;
  bool has_begun_ = false;
  bool has_checked_ = false;  // the first check also finds what was written before the move
  bool running_ = false;
  bool is_outdated_ = false;  // the latest pass
  std::vector<guest::PageRange> behind_;
  size_t sent_since_pass_ = 0;
  int slow_handovers_ = 0;
  Time began_{};  // the latest pass
  Time ready_until_{};
  PeerClock destination_clock_;
  Duration destination_core_wait_{};
  CondVar changed_;
};

}  // namespace gangway::move
