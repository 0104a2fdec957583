// A source that finds a page of its paused instance changed, though its pause left that page
// unread, has shown that the evidence for short pauses cannot be trusted here. The ledger keeps
// that for good, and tells every move to read all memory.
#pragma once

#include "ledger/server/ledger.h"
#include "ledger/server/optimistic_update.h"

namespace gangway::ledger {

// Records a broken promise if the statistics report one. The first one stays.
void note_broken_promise(OptimisticUpdate& update, const Ledger& ledger,
                         const proto::MoveStats& stats, const std::string& guest, uint64_t move,
                         const std::string& source);

bool is_promise_broken(OptimisticUpdate& update, const Ledger& ledger);

}  // namespace gangway::ledger
