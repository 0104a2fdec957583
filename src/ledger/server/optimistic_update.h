#pragma once

#include "ledger/server/watch_cache.h"

namespace gangway::ledger {

// An optimistic change to a few records. It is worked out from the cache, which is nearly always
// right, so it costs one round trip. If the cache was behind, the failed transaction brings back
// the records as they are, and the change is worked out again from those.
class OptimisticUpdate {
 public:
  // Calls `decide`, which reads with read() and adds to `transaction`, until its writes have been
  // made, or it has made none on seeing records that were current after the call began.
  // Returns the revision of the writes, or 0 if there were none.
  static Task<Revision> run(Lineage& lineage, std::function<void(OptimisticUpdate&)> decide);

  // The transaction will succeed only if the record is still as returned. Revision 0: absent.
  template <typename Record>
  Stored<Record> read(const Table<Record>& table, std::string_view name) {
    Stored<Record> stored;
    if (const auto entry = found_.find(table.key(name)); entry != found_.end()) {
      stored.revision = entry->second.revision;
      if (!stored.record.ParseFromString(entry->second.value)) {
        throw Error(Error::kCorrupt, "the store's record {} is unreadable", entry->first);
      }
    } else {
      guessed_ = true;
      if (const Record* record = table.find(name)) stored = {*record, table.revision(name)};
    }
    table.expect(transaction, name, stored.revision);
    return stored;
  }

  etcd::Transaction transaction;

 private:
  std::map<std::string, etcd::Entry> found_;
  bool guessed_ = false;
};

}  // namespace gangway::ledger
