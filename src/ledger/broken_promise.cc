#include "ledger/broken_promise.h"

namespace gangway::ledger {

void note_broken_promise(Attempt& attempt, const Ledger& ledger, const proto::MoveAccount& account,
                         const std::string& guest, uint64_t move, const std::string& source) {
  const uint64_t pages = account.pause().pages_wrongly_unread();
  if (pages == 0 || is_promise_broken(attempt, ledger)) return;
  proto::BrokenPromise record;
  record.set_guest(guest);
  record.set_move(move);
  record.set_source(source);
  record.set_pages(pages);
  record.set_unix_ms(unix_ms());
  ledger.broken_promises.put(attempt.transaction, Ledger::kByteForByte, 0, record);
}

bool is_promise_broken(Attempt& attempt, const Ledger& ledger) {
  return attempt.read(ledger.broken_promises, Ledger::kByteForByte).revision != 0;
}

}  // namespace gangway::ledger
