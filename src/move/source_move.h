#pragma once

#include "move/precopy.h"
#include "move/switchover.h"

namespace gangway::move {

// What a redirected move and its successor share.
struct Redirect {
  proto::MoveOrder order;  // the successor's
  Duration quiet_stops{};  // so far; they count as part of the guest's pause
};

// The source's end of one move. Loop only.
class SourceMove {
 public:
  // `directory` is the instance's. `earlier_stops` are the quiet stops of a move that was
  // redirected into this one.
  SourceMove(Host& host, std::shared_ptr<guest::LocalGuest> local_guest, proto::MoveOrder order,
             Path directory, Duration earlier_stops);

  // The steps, in order. agent/moves.h shows both ends. After open(), the caller holds the guest's
  // lock.
  Task<> open();
  Task<> transfer();       // until the destination has answered the root, or the move has failed
  Task<> learn_outcome();  // it does not return while that is unknown
  bool may_be_handed_over() const { return phase_ == Phase::kHandedOver; }
  Task<> check_instance();  // all memory of the paused one, against what was sent
  // One of these is the last step. With kRun the guest is running here. With kEnd it is the
  // caller's to destroy, and with kKeep to keep paused until the move has ended.
  Task<ledger::RunDecision> report_check();
  Task<ledger::RunDecision> report_abort();

  bool has_opened() const { return phase_ != Phase::kOpening; }
  void cancel(std::string reason);
  void abort(const Error& error);
  void check_not_failed() const {
    if (failure_) throw Error(*failure_);
  }
  // Makes the move end soon, with the successor open in the ledger if that allows it. Returns
  // false, and does nothing, unless the move is in its pre-copy.
  bool redirect(std::shared_ptr<Redirect> redirect);

  // Optional. A domain's part of the request that opens the move, or its successor.
  proto::ChangeGuest::OpenMove domain;
  // Optional. It is asked once the move is open, and returns why the guest must stay, if it must.
  std::function<Task<std::string>()> ask_for_veto;
  // Optional. The first runs before any memory is sent, and the second when the move has ended.
  std::function<Task<>()> send_files;
  std::function<void(proto::PageCounts&)> count_files;
  std::function<void(proto::MoveProgress&)> add_progress_of_files = [](auto&) {};
  LeavingDisks* disks = nullptr;  // optional: those of the files that the guest writes
  // Optional. It runs in the pause, just before the root is sent. If it throws, the move is
  // aborted.
  std::function<Task<>()> before_root;
  // Optional. The destination has said that the guest runs there.
  std::function<void()> on_resumed;

 private:
  enum class Phase {
    kOpening,     // in the ledger
    kPrecopy,     // the guest runs
    kSwitchover,  // it is paused. Back to kPrecopy if that takes too long
    kDeciding,    // the root has been sent, or the move has failed; the ledger is asked
    kAborted,     // or else the next two
    kHandedOver,  // as far as this end can tell. Its instance stays paused
    kChecked,
    kReported,
  };
  // What the move has from the moment that it is open.
  struct Opened {
    Opened(guest::LocalGuest& guest, proto::Gang gang, const proto::OpenedMove& move,
           Duration max_pause, double max_slowdown, proto::MoveStats& stats, const Path& directory);

    const proto::Gang gang;
    const std::string ticket_key;
    DowntimeBudget budget;
    guest::MemoryVerifier verifier;
    DepartingGuest departing;
  };

  Task<std::optional<proto::GuestRecord>> ask_to_open(const proto::MoveOrder& order);
  Task<> await_decision();
  Task<> report_stats();
  Task<> send_pages_and_root();
  Task<> refuse_if_unmovable();
  Task<PauseForecast> refuse_if_pause_cannot_fit();
  Task<> connect(PauseForecast forecast);
  Task<bool> switch_over(bool may_cancel, bool worth_keeping);
  Task<> cancel_switchover(Switchover& switchover, bool worth_keeping);
  void return_to_precopy(bool pages_were_late);
  Task<> finalize(Switchover& switchover);
  Task<> stop_awaiting_destination();
  Task<bool> let_pages_arrive(Duration patience);
  Task<> open_successor();
  void log_pause() const;
  double max_slowdown() const;
  Error overrun() const;
  Error fail(proto::MoveRecord::AbortCause abort_cause, const Error& error);  // returns the first
  void close_stats();

  Host& host_;
  ledger::FencedLedgerClient& ledger_ = host_.ledger;
  const std::shared_ptr<guest::LocalGuest> guest_;
  const proto::MoveOrder order_;
  const std::string label_;  // for logs
  const Path directory_;
  const Duration earlier_stops_;

  Phase phase_ = Phase::kOpening;
  ledger::Handover handover_;
  ledger::RunDecision decision_ = ledger::RunDecision::kWait;
  bool store_has_record_ = true;
  std::optional<Error> failure_;
  proto::MoveStats stats_;
  proto::MoveRecord::SourceCheck check_ = proto::MoveRecord::SKIPPED;
  int slow_reads_ = 0;  // late pauses that were spent on reading all memory
  std::shared_ptr<Redirect> redirect_;
  TaskGroup leaving_early_;
  bool was_redirected_ = false;

  std::unique_ptr<Opened> opened_;
  std::shared_ptr<dedup::CoreTransferLog> core_transfers_;
  // All are null until the destination has been dialled.
  net::ConnectionPtr connection_;
  std::shared_ptr<rack::Pacer> pacer_;
  std::shared_ptr<transfer::PageSender> pages_;
  std::unique_ptr<Precopy> precopy_;
};

}  // namespace gangway::move
