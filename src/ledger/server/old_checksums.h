#pragma once

#include "ledger/server/lineage.h"

namespace gangway::ledger {

// Gives a checksum to each record that was written without one, and removes that checksum when
// the record has gone or has its own: see etcd/checksum.h. Without it, two members with the same
// damage would outvote the sound one. Every control host does this, and the first one wins. It
// lives as long as the loop runs. Loop only.
class OldChecksums {
 public:
  explicit OldChecksums(Lineage& lineage) : lineage_(lineage) {}

  void note(const etcd::Client::Change& change);  // each record that is loaded or watched
  void forget();                                  // when the store has been replaced

 private:
  Task<> write_all();
  Task<> write_some();

  Lineage& lineage_;
  std::set<std::string> old_;  // the keys of the records that have no checksum inside
  struct Job {
    etcd::Revision record = 0;            // its revision, or 0 if it has been removed
    std::optional<std::string> checksum;  // none is to be kept if this is empty
    etcd::Revision found = 0;             // of the checksum that is to be replaced
  };
  std::map<std::string, Job> jobs_;  // by the record's key
  bool is_writing_ = false;
};

}  // namespace gangway::ledger
