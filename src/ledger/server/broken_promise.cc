#include "ledger/server/broken_promise.h"

namespace gangway::ledger {

void note_broken_promise(OptimisticUpdate& update, const Ledger& ledger,
                         const proto::MoveStats& stats, const std::string& guest, uint64_t move,
                         const std::string& source) {
  const uint64_t pages = stats.pause().pages_wrongly_unread();
  if (pages == 0 || is_promise_broken(update, ledger)) return;
  proto::BrokenPromise record;
  record.set_guest(guest);
  record.set_move(move);
  record.set_source(source);
  record.set_pages(pages);
  record.set_unix_ms(unix_ms());
  ledger.broken_promises.put(update.transaction, Ledger::kByteForByte, 0, record);
}

bool is_promise_broken(OptimisticUpdate& update, const Ledger& ledger) {
  return update.read(ledger.broken_promises, Ledger::kByteForByte).revision != 0;
}

}  // namespace gangway::ledger
