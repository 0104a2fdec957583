#pragma once

#include "guest/local_guest.h"

namespace gangway::guest {

using Copy = LocalGuest;

}  // namespace gangway::guest
