// The rules of cordons. They do no I/O.
//
// A place is cordoned for its holders: the administrators who have drained or cordoned it, by the
// names on their certificates, and kRoll. It takes guests again once the last has let go. So
// whoever was told "safe to switch off" can rely on that until they give it up.
#pragma once

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "proto/ledger.pb.h"
#include "proto/roll.pb.h"

namespace gangway::ledger {

// The holder for all rolls. Nobody lifts their cordon while is_held() is true. At other times,
// the administrator who has started the roll may.
inline constexpr char kRoll[] = "(a roll)";
// The holder of a cordon that was stored without any. Each administrator counts as this one.
inline constexpr char kUnnamed[] = "(an administrator)";

proto::PlaceRecord take_cordon(proto::PlaceRecord place, const std::string& holder,
                               int64_t revision);
// For a rack that the roll has cordoned before. A cordon without holders is then its own.
proto::PlaceRecord retake_cordon_for_roll(proto::PlaceRecord place, int64_t revision);

// The administrators, other than this one, who may have been told that the place is safe.
std::set<std::string> other_holders(const proto::PlaceRecord& place, const std::string& holder);

struct Release {
  std::string holder;
  uint64_t takings = 0;      // the place's, when the request arrived
  bool is_forced = false;    // for all holders
  bool must_open = false;    // guests are to enter, so no holder may remain
  bool spares_roll = false;  // another administrator's roll has not finished with the place
  std::string going_down;    // why a roll may be switching the place off, or empty
};
// Throws Error::kConflict if nothing may change.
proto::PlaceRecord release_cordon(const std::string& name, proto::PlaceRecord place,
                                  const Release& release);
// For whom the place is cordoned, and what lifts that.
std::string describe_holders(const std::string& name, const proto::PlaceRecord& place);

// Whether the administrator's command may be running at this moment.
inline bool may_be_running(const api::Roll::Rack& rack) {
  return rack.step() == api::Roll::Rack::RUNNING && rack.failure().empty();
}
inline bool must_end(const api::Roll& roll, const api::Roll::Boot& boot) {
  return boot.has_must_end() ? boot.must_end() : roll.request().await_reboot();
}
using BootOf = std::function<std::string(const std::string&)>;  // a host's registered boot id
// The hosts that the rack's command was to reboot, and that have yet to show a new boot. It does
// not matter how that command has ended, or what the roll has done since.
std::set<std::string> reboots_due(const api::Roll& roll, const api::Roll::Rack& rack,
                                  const BootOf& boot_of);
// The hosts that could not be asked whether they are to go down. A new boot does not answer that,
// since a second reboot may follow.
std::set<std::string> unheard_hosts(const api::Roll& roll, const api::Roll::Rack& rack,
                                    const BootOf& boot_of);
// Whether the command may be running, or a reboot may be due. Neither ends with the roll.
inline bool may_be_going_down(const api::Roll& roll, const api::Roll::Rack& rack,
                              const BootOf& boot_of) {
  return may_be_running(rack) || !reboots_due(roll, rack, boot_of).empty() ||
         !unheard_hosts(roll, rack, boot_of).empty();
}
// A roll waits for a rack's hosts before its check, and again after it.
inline bool awaits_hosts(const api::Roll::Rack& rack) {
  return rack.step() == api::Roll::Rack::BOOTING ||
         (rack.step() == api::Roll::Rack::RETURNING && !rack.boots().empty());
}
// Whether nobody may uncordon the rack. A shutdown may be ordered until its check has ended, and
// only then are its hosts asked for the last time.
inline bool is_held(const api::Roll& roll, const api::Roll::Rack& rack, const BootOf& boot_of) {
  const bool is_busy = rack.step() == api::Roll::Rack::CHECKING ||
                       (awaits_hosts(rack) && roll.state() == api::Roll::RUNNING);
  return (is_busy && rack.failure().empty()) || may_be_going_down(roll, rack, boot_of);
}

}  // namespace gangway::ledger
