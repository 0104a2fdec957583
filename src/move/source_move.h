#pragma once

#include "dedup/sent_log.h"
#include "guest/local_guest.h"
#include "ledger/fenced_client.h"
#include "move/pause_forecast.h"
#include "move/precopy_policy.h"
#include "move/preparer.h"
#include "move/switchover.h"
#include "rack/pacer.h"
#include "transfer/page_sender.h"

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
             dedup::SentLog& sent_log, std::weak_ptr<transfer::SenderContext>& sender_context);

  // With kRun the guest is running here. With kEnd it is the caller's to destroy, and with kKeep
  // to keep paused until the move has ended. It does not return while the outcome is unknown.
  Task<ledger::RunDecision> run();
  bool has_opened() const { return opened_; }
  void cancel(std::string reason);
  // Makes run() end soon, with the successor open in the ledger if that allows it. Returns false,
  // and does nothing, if the move is failing or its guest is paused.
  bool redirect(std::shared_ptr<Redirect> redirect);
  void follow(const Redirect& redirect);  // for the successor, before run()

  // Optional. It is asked once the move is open, and returns why the guest must stay, if it must.
  std::function<Task<std::string>()> ask_for_veto;

 private:
  Task<> transfer();
  Task<> open_successor();
  Task<> refuse_if_unmovable();
  Task<> refuse_if_pause_cannot_fit();
  Task<> connect();
  Task<> send_cold_pages();
  Task<Duration> poll_guest();
  void tell_progress(size_t pages_left, bool bulk_done) const;
  Task<> converge();
  Task<> prepay_for_pause(size_t pages_left);
  Task<PrecopyPolicy::Round> send_round();
  Task<> set_throttle(double share);
  Task<> approach_pause();
  Task<bool> switch_over(bool keep_move_if_late);
  Task<> finalize(Switchover& switchover, const Error& overrun);
  uint64_t pause_so_far_us() const;
  Task<> check_paused_copy();
  Task<> resume();
  void fail(proto::MoveRecord::AbortCause abort_cause, const Error& error);
  void set_urgency(proto::AskGrant::Urgency urgency);
  guest::Departure& departure() { return guest_->vmm().departure(); }
  void close_stats(ledger::RunDecision decision);

  ledger::FencedLedgerClient& ledger_;
  rack::Member& member_;
  dedup::SentLog& sent_log_;
  std::weak_ptr<transfer::SenderContext>& sender_context_;
  const std::shared_ptr<guest::LocalGuest> guest_;
  const proto::MoveOrder order_;
  const std::string label_;  // for logs
  proto::Gang gang_;
  std::string ticket_key_;
  ledger::Handover handover_;
  bool opened_ = false;
  std::shared_ptr<Redirect> redirect_;
  bool was_redirected_ = false;
  Duration earlier_stops_{};

  net::ConnectionPtr connection_;
  std::shared_ptr<rack::Pacer> pacer_;
  std::shared_ptr<dedup::CoreTransferLog> core_transfers_;
  std::shared_ptr<transfer::PageSender> pages_;
  std::optional<Error> failure_;

  std::optional<DowntimeBudget> budget_;
  std::optional<PrecopyPolicy> policy_;
  std::optional<guest::MemoryVerifier> verifier_;
  std::optional<Preparer> preparer_;
  PauseForecast forecast_;
  Time began_;
  int slow_reads_ = 0;  // late pauses that were spent on reading all memory
  double throttle_ = 0;
  std::optional<Time> paused_at_;
  proto::MoveStats stats_;
};

}  // namespace gangway::move
