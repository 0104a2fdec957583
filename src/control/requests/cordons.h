#pragma once

#include "control/records.h"

namespace gangway::control {

// Throws unless all of these racks and hosts can be cordoned, or uncordoned.
void check_cordons(const Records& records, const Names& places, bool cordoned);

// Adds a write of the place's record, even if that changes nothing.
void stage_cordon(const Records& records, etcd::Transaction& to, const std::string& place,
                  bool cordoned);

}  // namespace gangway::control
