#pragma once

#include "base/error.h"

namespace gangway::move {

// Enters a move's next phase, and asserts that the phases come in their order.
template <typename Phase>
void advance(Phase& phase, Phase from, Phase to) {
  GANGWAY_CHECK(phase == from);
  phase = to;
}

}  // namespace gangway::move
