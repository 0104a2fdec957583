#pragma once

#include "base/bytes.h"

namespace gangway::page {

// What a page seems to hold. It only chooses how the page is compressed, so it may be wrong.
enum class Content : uint8_t {
  kText,
  kWords,  // pointers and small integers, as on a heap
  kCode,   // x86-64 instructions
  kOther,
};

Content content_of(Bytes page);

}  // namespace gangway::page
