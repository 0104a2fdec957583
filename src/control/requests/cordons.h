// Applies ledger/rules/cordons.h to the stored places. Loop only.
#pragma once

#include "control/records.h"
#include "ledger/rules/cordons.h"

namespace gangway::control {

void stage_place(const Records& records, etcd::Transaction& to, const std::string& place,
                 proto::PlaceRecord record);
void stage_cordon(const Records& records, etcd::Transaction& to, const std::string& place,
                  const std::string& holder);
// For a new roll of this administrator's. Another's cancelled roll leaves its cordon to its owner.
void stage_cordon_for_roll(const Records& records, etcd::Transaction& to, const std::string& rack,
                           const std::string& started_by);
// For a roll that goes on. Its cordons of the racks in `relied_on` are left to `former` too. It
// cordons a rack again that it is yet to check, since only a cordoned rack can be held.
void stage_cordons_for_repeat(const Records& records, etcd::Transaction& to, const api::Roll& roll,
                              const std::string& former, const Names& relied_on);

// The store's revision as the cordon ended under which this drain emptied the place, if that is
// stored.
std::optional<int64_t> reopening_after(const proto::PlaceRecord& place,
                                       const proto::DrainRecord& drain);

// Empty unless a roll, or somebody other than `holder`, may have been told that the host is safe.
std::string why_others_may_switch_off(const Records& records, const std::string& host,
                                      const std::string& holder);

// Throws Error::kConflict if a new drain would move definitions from a host that somebody else may
// have been told is safe to switch off.
void check_may_move_definitions(const Records& records, const proto::DrainRecord& drain,
                                const std::string& holder);

// One request to lift the cordons of some racks and hosts. Make it before the request waits for
// anything: it lifts only the cordons that it sees then.
class Uncordon {
 public:
  Uncordon(const Records& records, const Names& places, ledger::Release release);

  // The places' records afterwards. These two throw unless all of them may be changed.
  std::map<std::string, proto::PlaceRecord> check() const;
  void stage(etcd::Transaction& to) const;

 private:
  const Records& records_;
  const ledger::Release release_;
  std::map<std::string, uint64_t> takings_;  // by place
};

}  // namespace gangway::control
