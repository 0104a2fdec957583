#pragma once

#include <map>

#include "ledger/client.h"
#include "move/handover.h"

namespace gangway::move {

// A host's dealings with guests' records. It keeps on disk the highest epoch that it has seen of
// each guest, and takes an older record, which only a store that has lost writes could give, for no
// answer at all. It lives as long as the loop runs. Loop only.
class Clerk {
 public:
  Clerk(ledger::Client& ledger, Self self, Path epochs_file);  // blocks

  const Self& self() const { return self_; }
  ledger::Client& ledger() { return ledger_; }

  // The record afterwards, if there is one. Throws if there was no answer.
  Task<std::optional<proto::GuestRecord>> ask(proto::ChangeGuest change);
  Task<std::optional<proto::GuestRecord>> confirm(std::string guest) {
    return ask(confirmation_of(std::move(guest)));
  }
  static proto::ChangeGuest confirmation_of(std::string guest);
  // Asks until there is an answer, however long that takes. Throws if the ledger refuses the
  // request itself, since to repeat it cannot help.
  Task<std::optional<proto::GuestRecord>> insist(proto::ChangeGuest change);
  // Never kWait, and never throws: only the ledger's record ends a handover.
  Task<Verdict> settle(const Handover& handover);

 private:
  void note_epoch(const proto::GuestRecord& record);
  Task<> save_epochs();

  ledger::Client& ledger_;
  const Self self_;
  const Path epochs_file_;
  std::map<std::string, std::pair<uint64_t, uint64_t>> epochs_;  // first instance, and epoch
  bool saving_ = false;
};

}  // namespace gangway::move
