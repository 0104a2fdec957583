#pragma once

#include "agent/domains/domain_moves.h"
#include "agent/images/vault_reconciler.h"
#include "agent/local_guests.h"
#include "agent/registration.h"
#include "move/source_move.h"

namespace gangway::agent {

// Makes this host's guests agree with the ledger. It is the only path by which a guest is booted or
// restored, or is resumed or ended after a daemon has died. It lives as long as the loop runs. Loop
// only.
class GuestReconciler {
 public:
  // `domains` is null on a host without libvirt.
  GuestReconciler(ledger::FencedLedgerClient& ledger, LocalGuests& guests,
                  VaultReconciler& vault_reconciler, Registration& registration,
                  DomainMoves* domains)
      : ledger_(ledger),
        guests_(guests),
        vault_reconciler_(vault_reconciler),
        registration_(registration),
        domains_(domains) {}

  // The work in progress on one guest. A move and a reconciliation each hold the lock from start to
  // end, so a later move's pause cannot overtake an answer from the ledger.
  struct Move {
    uint64_t id;
    std::function<void(std::string)> cancel;
    move::SourceMove* source = nullptr;  // null at the destination
    Time confirmed_at = now();           // in the ledger; Time::max() while that is being asked
  };
  struct Slot {
    Semaphore lock;
    std::optional<Move> move;
    bool reconcile_wanted = false;
    bool lacked_move_file = false;  // when that was asked for
    bool has_successor = false;     // it waits for the lock, and its move may be open already
  };
  std::shared_ptr<Slot> slot_of(const std::string& guest);

  void reconcile_soon(const std::string& guest);
  Task<> reconcile_all();
  Task<std::set<std::string>> find_unmanaged();  // only asks the ledger, and changes no guest
  Task<> poll();  // notices processes that die and moves that end; never returns

  // For the end of a move, whose caller holds the lock.
  void watch_for_commit(const std::string& guest) { awaiting_commit_.insert(guest); }
  bool is_awaiting_commit(const std::string& guest) const {
    return awaiting_commit_.contains(guest);
  }
  // The guests whose last reconciliation has not ended, or has failed.
  const std::set<std::string>& unsettled() const { return unsettled_; }

 private:
  void confirm_move(const std::string& guest, const std::shared_ptr<Slot>& slot);
  Task<> reconcile(std::string guest, bool had_move_file);
  Task<> reconcile_emulated(std::string guest);
  Task<> apply_record(proto::GuestRecord record);
  Task<> check_is_gone(const proto::GuestRecord& record);
  Task<> follow_commit(const proto::GuestRecord& record);
  Task<> start(const proto::GuestRecord& record);

  ledger::FencedLedgerClient& ledger_;
  const ledger::Self& self_ = ledger_.self();
  LocalGuests& guests_;
  VaultReconciler& vault_reconciler_;
  Registration& registration_;
  DomainMoves* const domains_;
  std::map<std::string, std::weak_ptr<Slot>> slots_;
  std::set<std::string> awaiting_commit_;  // guests whose records are polled until the move ends
  std::set<std::string> unsettled_;
  std::set<std::string> retrying_;
  bool has_missed_records_ = false;  // reconcile_all() has, since some were unreadable
};

}  // namespace gangway::agent
