// A source that finds a page of its paused copy changed, though its pause left that page unread,
// has shown that the evidence for short pauses cannot be trusted here. The ledger keeps that for
// good, and tells every move to read all memory.
#pragma once

#include "ledger/attempt.h"
#include "ledger/ledger.h"

namespace gangway::ledger {

// Records a broken promise if the account tells of one. The first one stays.
void note_broken_promise(Attempt& attempt, const Ledger& ledger, const proto::MoveAccount& account,
                         const std::string& guest, uint64_t move, const std::string& source);

bool is_promise_broken(Attempt& attempt, const Ledger& ledger);

}  // namespace gangway::ledger
