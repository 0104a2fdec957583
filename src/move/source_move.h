#pragma once

#include "dedup/sent_log.h"
#include "ledger/client/fenced_client.h"
#include "move/precopy.h"
#include "move/switchover.h"

namespace gangway::move {

// What a redirected move and its successor share.
struct Redirect {
  proto::MoveOrder order;  // the successor's
  Duration quiet_stops{};  // so far; they count as part of the guest's pause
};

// The source's end of one move, from opening it to knowing its outcome. Loop only.
class SourceMove {
 public:
  SourceMove(ledger::FencedLedgerClient& ledger, rack::Member& member,
             std::shared_ptr<guest::LocalGuest> local_guest, proto::MoveOrder order,
             dedup::SentLog& sent_log, std::weak_ptr<transfer::SenderContext>& sender_context,
             ReadTurn& read_turn);

  // With kRun the guest is running here. With kEnd it is the caller's to destroy, and with kKeep
  // to keep paused until the move has ended. It does not return while the outcome is unknown.
  Task<ledger::RunDecision> run();
  bool has_opened() const { return phase_ != Phase::kOpening; }
  void cancel(std::string reason);
  // Makes run() end soon, with the successor open in the ledger if that allows it. Returns false,
  // and does nothing, unless the move is in its pre-copy.
  bool redirect(std::shared_ptr<Redirect> redirect);
  void follow(const Redirect& redirect);  // for the successor, before run()

  // Optional. It is asked once the move is open, and returns why the guest must stay, if it must.
  std::function<Task<std::string>()> ask_for_veto;

 private:
  enum class Phase {
    kOpening,     // in the ledger
    kPrecopy,     // the guest runs
    kSwitchover,  // it is paused. Back to kPrecopy if that takes too long
    kDeciding,    // the root has been sent, or the move has failed; the ledger is asked
    kConcluding,  // by a commit, or by running the guest here
  };
  // What the move has from the moment that it is open.
  struct Opened {
    Opened(guest::LocalGuest& guest, proto::Gang gang, const proto::OpenedMove& move,
           Duration max_pause, proto::MoveStats& stats);

    const proto::Gang gang;
    const std::string ticket_key;
    DowntimeBudget budget;
    guest::MemoryVerifier verifier;
    DepartingGuest departing;
  };

  // run() is these, in order.
  Task<> open();
  Task<> transfer();
  Task<ledger::RunDecision> decide();
  Task<ledger::RunDecision> conclude(ledger::RunDecision decision);

  Task<> refuse_if_unmovable();
  Task<PauseForecast> refuse_if_pause_cannot_fit();
  Task<> connect(PauseForecast forecast);
  Task<bool> switch_over(bool keep_move_if_late);
  Task<> cancel_switchover(Switchover& switchover);
  Task<> finalize(Switchover& switchover);
  Task<> open_successor();
  void log_pause() const;
  Error overrun() const;
  Error fail(proto::MoveRecord::AbortCause abort_cause, const Error& error);  // returns the first
  void close_stats(ledger::RunDecision decision);

  ledger::FencedLedgerClient& ledger_;
  rack::Member& member_;
  dedup::SentLog& sent_log_;
  std::weak_ptr<transfer::SenderContext>& sender_context_;
  ReadTurn& read_turn_;
  const std::shared_ptr<guest::LocalGuest> guest_;
  const proto::MoveOrder order_;
  const std::string label_;  // for logs

  Phase phase_ = Phase::kOpening;
  ledger::Handover handover_;
  std::optional<Error> failure_;
  proto::MoveStats stats_;
  int slow_reads_ = 0;  // late pauses that were spent on reading all memory
  std::shared_ptr<Redirect> redirect_;
  bool was_redirected_ = false;
  Duration earlier_stops_{};

  std::unique_ptr<Opened> opened_;
  std::shared_ptr<dedup::CoreTransferLog> core_transfers_;
  // All are null until the destination has been dialled.
  net::ConnectionPtr connection_;
  std::shared_ptr<rack::Pacer> pacer_;
  std::shared_ptr<transfer::PageSender> pages_;
  std::unique_ptr<Precopy> precopy_;
};

}  // namespace gangway::move
