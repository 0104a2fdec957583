#pragma once

#include "control/records.h"

namespace gangway::control {

// Returns why a drain's racks and hosts may not be switched off now, or an empty text if they may.
// Every "safe to switch off" comes from here, so the caller must have confirmed the records with
// the store.
std::string why_not_safe(const Records& records, const proto::DrainRecord& drain);

}  // namespace gangway::control
