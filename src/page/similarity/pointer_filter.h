// A reversible filter that makes pointers compress better.
//
// Objects that were allocated one after another point to places that follow one another, so their
// pointers all differ, but in equal steps. The filter replaces the low half of each 32-bit word by
// its distance from the last word of the page that had the same high half. That covers 64-bit
// pointers, Java's compressed ones, counters and times, whatever the size of the objects.
#pragma once

#include "base/bytes.h"

namespace gangway::page {

// Both take whole pages, and treat each page by itself.
void filter_pointers(MutableBytes pages);
void unfilter_pointers(MutableBytes pages);

}  // namespace gangway::page
