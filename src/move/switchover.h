#pragma once

#include "base/cpu_limiter.h"
#include "move/local_disks.h"
#include "move/precopy_policy.h"
#include "move/verification.h"
#include "transfer/page_sender.h"

namespace gangway::move {

// Does the source's work in one pause, until the root can be sent. Until then the source may cancel
// the switchover and resume the guest. Loop only.
class Switchover {
 public:
  // The arguments must outlive it. No offer may be open, and nobody else may use the verifier.
  Switchover(guest::LocalGuest& guest, guest::MemoryVerifier& verifier, transfer::PageSender& pages,
             net::Connection& destination, LeavingDisks* disks)
      : guest_(guest),
        verifier_(verifier),
        pages_(pages),
        destination_(destination),
        disks_(disks) {}

  // Pauses the guest, sends its final pages, has both ends check their memory, and then saves its
  // device state. If that is not over by the deadline, or the destination falls silent before the
  // save, it returns false, and the caller must wait for wind_down().
  Task<bool> stop_and_copy(Time paused_at, Time deadline);
  Task<> wind_down();
  bool pages_were_late() const { return pages_were_late_; }
  bool was_answered() const { return was_answered_; }  // its cancellation, within the limit

  // After wind_down(): for how long an end had been reading all memory when the pause was
  // cancelled; otherwise zero.
  Duration slow_read() const { return slow_read_; }
  PrecopyPolicy::LatePause work_of_writes() const;  // then, or after send_root()

  net::WithPayload<proto::Finalize> make_finalize();  // once stop_and_copy() has returned true
  // Sends that, and closes the guest's latch meanwhile. The destination cannot ask for the handover
  // before `let_go` has returned.
  Task<proto::Finalized> send_root(net::WithPayload<proto::Finalize> message,
                                   std::function<Task<>()> let_go, Time deadline);

  const page::Digest& root() const { return root_; }
  const page::Digest& state_digest() const { return state_digest_; }
  const proto::PauseStats& stats() const { return stats_; }  // as far as it has come
  void count_from(Time paused_at);  // in those, if the pause has begun later than was thought

 private:
  enum class Phase { kCopying, kCopied, kCancelled };

  Task<> check_destination(Time deadline);
  Task<> send_while_stopping();
  Task<> send_final_pages();
  Task<> send_due_pages();
  Task<> cancel_at_destination(Duration limit);
  Task<> save_device_state(Time deadline);
  uint64_t elapsed_us() const { return to_microseconds(now() - began_); }

  guest::LocalGuest& guest_;
  guest::MemoryVerifier& verifier_;
  transfer::PageSender& pages_;
  net::Connection& destination_;
  LeavingDisks* const disks_;  // optional
  const CpuLimiter::Lifted cpu_lifted_;
  Time began_;
  Phase phase_ = Phase::kCopying;
  CondVar changed_;
  TaskGroup head_start_;
  size_t early_pages_ = 0;   // that it has offered
  size_t unseen_pages_ = 0;  // that had changed, though no scan had said so
  size_t pages_to_read_ = 0;
  Duration writes_done_after_ = Duration::max();
  bool has_stopped_ = false;
  TaskGroup work_;
  std::optional<Error> failure_;
  Duration slow_read_{};  // until it ended or was cancelled
  bool pages_were_late_ = true;
  bool was_answered_ = false;
  std::string device_state_;
  Buffer packed_state_;  // its first piece
  page::Digest state_digest_{};
  page::Digest root_{};
  proto::PauseStats stats_;
};

}  // namespace gangway::move
