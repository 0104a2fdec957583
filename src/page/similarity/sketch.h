#pragma once

#include <boost/container/static_vector.hpp>

#include "base/bytes.h"

namespace gangway::page {

// Hashes of a few short strings of a page. The strings are chosen by their own content, so two
// pages that have some hundred bytes in common, at any offsets, are likely to share a feature.
using Sketch = boost::container::static_vector<uint32_t, 32>;

Sketch sketch_of(Bytes page);

}  // namespace gangway::page
