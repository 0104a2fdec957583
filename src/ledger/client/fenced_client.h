#pragma once

#include <map>

#include "ledger/client/client.h"
#include "ledger/rules/handover.h"

namespace gangway::ledger {

// Reads and changes guests' records, behind an epoch fence. It keeps on disk the highest epoch that
// it has seen of each guest, and refuses an older record. Only a store that has lost writes gives
// one. It lives as long as the loop runs. Loop only.
class FencedLedgerClient {
 public:
  FencedLedgerClient(Client& ledger, Self self, Path epochs_file);  // blocks

  const Self& self() const { return self_; }
  Client& unfenced() { return ledger_; }

  // The record afterwards, if there is one. Throws if there was no answer.
  Task<std::optional<proto::GuestRecord>> ask(proto::ChangeGuest change,
                                              Client::Urgent urgent = Client::Urgent::kNo);
  Task<std::optional<proto::GuestRecord>> confirm(std::string guest, MoveId move = {}) {
    return ask(confirm_request(std::move(guest), move));
  }
  // Reports, as the owner, about the instance that the record names.
  Task<std::optional<proto::GuestRecord>> report(const proto::GuestRecord& record,
                                                 proto::ChangeGuest::Report::What what,
                                                 std::string reason = "");
  // Asks until there is an answer, however long that takes. Throws if the ledger refuses the
  // request itself, since to repeat it cannot help. It is for the few calls of a move.
  Task<std::optional<proto::GuestRecord>> retry_until_answered(proto::ChangeGuest change,
                                                               Urgent urgent = Urgent::kSoon);
  // Never kWait, and never throws: only the ledger's record ends a handover.
  Task<RunDecision> await_outcome(const Handover& handover, bool* has_record = nullptr);

  // Gives HandOver.group_mate for a move to this host, each time that its handover is asked for.
  std::function<std::string(MoveId)> find_group_mate = [](MoveId) { return ""; };

 private:
  void note_epoch(const proto::GuestRecord& record);
  Task<> save_epochs();

  Client& ledger_;
  const Self self_;
  const Path epochs_file_;
  std::map<std::string, std::pair<uint64_t, uint64_t>> epochs_;  // first instance, and epoch
  bool saving_ = false;
};

}  // namespace gangway::ledger
