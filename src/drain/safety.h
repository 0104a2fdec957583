#pragma once

#include "drain/records.h"

namespace gangway::drain {

// Why a drain's places may not be switched off at this moment, or an empty text if they may. Every
// "safe to switch off" comes from here, so the records must have been confirmed with the store.
std::string why_not_safe(const Records& records, const proto::DrainRecord& drain);

}  // namespace gangway::drain
