#include "etcd/eras.h"

#include "base/bytes.h"

namespace gangway::etcd {

std::string key_of_era(uint64_t era) { return fmt::format("/gangway/eras/{:016x}", era); }

proto::HistoryRecord parse_history(const Entry& entry) {
  proto::HistoryRecord history;
  if (history.ParseFromString(entry.value)) return history;
  throw Error(Error::kCorrupt, "the store's record {} is unreadable", kHistoryKey);
}

Transaction era_after(const Entry& entry, uint64_t era) {
  proto::HistoryRecord history = parse_history(entry);
  Transaction transaction;
  if (entry.revision == 0) {
    history.set_store(random_id());
  } else {
    if (history.past_size() == kMaxPastEras) history.mutable_past()->DeleteSubrange(0, 1);
    proto::HistoryRecord::Era& ended = *history.add_past();
    ended.set_id(history.era());
    ended.set_began(entry.revision);
    transaction.writes[key_of_era(history.era())] = std::nullopt;
  }
  history.set_era(era);
  transaction.expect[entry.key] = entry.revision;
  transaction.writes[entry.key] = history.SerializeAsString();
  transaction.writes[key_of_era(era)] = transaction.writes[kLatestKey] = "";
  return transaction;
}

}  // namespace gangway::etcd
