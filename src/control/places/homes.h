// Where drained guests are at home, by the drains and moves that the store has kept.
#pragma once

#include "control/state/routes.h"

namespace gangway::control {

// The guests that a drain has moved out of a place, by their present names, with the host of each.
std::map<std::string, std::string> guests_taken_from(const Records& records,
                                                     const std::string& place,
                                                     const std::string& drain);

// Whether the drain has moved guests that a present cordon or an open roll may yet bring back.
bool awaits_return(const Records& records, const proto::DrainRecord& drain);

// The routes of a return to these places. One that names no guest stands for those whose moves a
// restored store may lack. Throws if the guests are not known at all.
Routes routes_of_return(const Records& records, const Names& places);

// Says which finished drains a later return depends on. It must not outlast a step.
class ReturnNeeds {
 public:
  explicit ReturnNeeds(const Records& records);

  // Whether the drain must be kept, although it awaits no return. It must if the last return has
  // failed, and may be repeated. It must also if it shows that a guest has gone home past a place
  // where a kept drain found it parked, since a return to that place would take the guest.
  bool needs(const std::string& drain) const;
  // The drain, and those without which it must not be dropped. A return that found only some of a
  // cordon's drains would omit guests.
  Names must_go_with(const std::string& drain) const;

 private:
  const Records& records_;
  Names needed_, with_guests_away_;
};

}  // namespace gangway::control
