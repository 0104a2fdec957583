// The promise behind "safe to switch off": it is true when it is said, and no guest enters that
// place until whoever was told so has given it up. This audit knows only what administrators have
// sent and been told, and never reads the store.
#pragma once

#include "sim/terminal.h"

namespace gangway::sim {

using control::Names;

// From now on judges each guest that Gangway puts on a host.
void audit_entries();

// What an administrator relies on. A roll gives up only its own.
enum class Basis { kDrain, kRoll };

// The terminal has just been told that a rack or host is safe. Checks that it is.
void check_is_safe(const Terminal& terminal, const std::string& place);
// The same, and its administrator relies on that from now on, unless it has been given up at any
// time after `since`.
void rely_on(const Terminal& terminal, const std::string& place, Basis basis, Time since);

// The racks and hosts that no guest may enter now.
Names closed_places();

// A command that may lift cordons is under way for as long as this object lives. It ends what was
// promised of those very names, whether or not it is refused.
class GivingUp {
 public:
  static constexpr char kEverybody[] = "";

  GivingUp(std::string administrator, Names places, std::optional<Basis> only = {});
  GivingUp(const GivingUp&) = delete;
  GivingUp& operator=(const GivingUp&) = delete;
  ~GivingUp();

 private:
  size_t number_;
};

}  // namespace gangway::sim
