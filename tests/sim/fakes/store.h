#pragma once

#include "etcd/client.h"
#include "sim/world.h"

namespace gangway::sim {

// etcd as its clients may rely on it: one history, which they reach late, twice or not at all. What
// makes real members behave so is tested with real members, in tests/integration/etcd.
struct Store {
  etcd::Outcome apply(const etcd::Transaction& transaction);

  // The records under /gangway/FOLDER/, by name.
  template <typename Record>
  std::map<std::string, Record> all(std::string_view folder) const {
    const std::string prefix = fmt::format("/gangway/{}/", folder);
    std::map<std::string, Record> records;
    for (auto at = entries.lower_bound(prefix); at != entries.end(); ++at) {
      if (!at->first.starts_with(prefix)) break;
      records[at->first.substr(prefix.size())].ParseFromString(at->second.value);
    }
    return records;
  }

  // Until the key is written or repaired, clients get garbage for it. all() still gives the record.
  void damage(const std::string& key);
  void repair(const std::string& key);
  etcd::Entry served(etcd::Entry entry) const;
  std::set<std::string> damaged;

  bool has_majority = true;
  etcd::Revision revision = 1;
  etcd::Revision compacted = 0;
  std::map<std::string, etcd::Entry> entries;
  std::vector<etcd::Client::Change> history;
  // Told of each write just before it is made; `before` is empty if the key is absent.
  std::function<void(const std::string& key, const std::string& before, const std::string& after)>
      observer;
};

Store& the_store();  // the real one
// The one that control hosts reach: the real one, a wrong one, or null while they are exchanged.
Store*& serving_store();

}  // namespace gangway::sim
