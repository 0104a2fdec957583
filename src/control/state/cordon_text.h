#pragma once

#include "control/state/records.h"

namespace gangway::control {

// Such as "r07-h01 is cordoned by ada (with r07): new PDU". Empty if the rack or host has a host
// that is not cordoned. Loop only.
std::string why_cordoned(const Records& records, const std::string& place);

// The same for the first such place that a drain's `--to` names, with a count of the others.
std::string why_destinations_are_cordoned(const Records& records, const proto::DrainRecord& drain);

}  // namespace gangway::control
