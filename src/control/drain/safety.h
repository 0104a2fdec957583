#pragma once

#include "control/records.h"

namespace gangway::control {

// Why a drain's places may not be switched off at this moment, or an empty text if they may. Every
// "safe to switch off" comes from here, so the records must have been confirmed with the store.
std::string why_not_safe(const Records& records, const proto::DrainRecord& drain);

}  // namespace gangway::control
