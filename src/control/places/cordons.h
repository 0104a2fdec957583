// What requests ask of the places' holds. Loop only.
#pragma once

#include "control/state/places.h"

namespace gangway::control {

// Empty unless a roll, or somebody other than `owner`, may have been told that the host is safe.
std::string why_others_may_switch_off(const Records& records, const std::string& host,
                                      const std::string& owner);

// Throws Error::kConflict if a new drain would move definitions from a host that somebody else may
// have been told is safe to switch off.
void check_may_move_definitions(const Records& records, const proto::DrainRecord& drain,
                                const std::string& owner);

// One request to lift the holds of some racks and hosts. Make it before the request waits for
// anything: it lifts only the holds that it sees then. A rack's are lifted in all spellings.
class Uncordon {
 public:
  Uncordon(const Records& records, const Names& places, place_event::Release release);

  // The places as they will be. These two throw unless all of them may be changed.
  std::map<std::string, ledger::Place> check() const;
  void stage(etcd::Transaction& to) const;
  ledger::Place stage(etcd::Transaction& to, const std::string& place) const;  // one of them

 private:
  const Records& records_;
  const place_event::Release release_;
  std::map<std::string, uint64_t> last_holds_;  // by place
};

}  // namespace gangway::control
