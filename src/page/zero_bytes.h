// The cheapest compression: it leaves out bytes that are zero, of which memory has very many. Each
// line of 64 bytes becomes a byte that counts those which follow it, and then
//
//   if that is 0     nothing: the line is all zeros
//   if it is 64      the line itself
//   otherwise        8 bytes with a bit for each byte that is not zero, and those bytes
//
// With 128 added to the count, the bytes that are left out are those of the previous line instead,
// as suits arrays of records and of pointers.
//
// Any thread may call. The plain bytes must be whole lines.
#pragma once

#include "base/bytes.h"

namespace gangway::page {

constexpr size_t kLineBytes = 64;

enum class Instructions { kBasic, kAvx2, kAvx512 };  // all give the same result
Instructions best_instructions();

constexpr size_t room_to_drop_zero_bytes(size_t plain) {
  return plain + plain / kLineBytes + 2 * kLineBytes;
}
// Returns how much of `into` it has used. That must have the room above.
size_t drop_zero_bytes(Bytes plain, MutableBytes into, Instructions with = best_instructions());
// Returns whether `packed`, which it does not trust, has exactly filled `plain`.
[[nodiscard]] bool restore_zero_bytes(Bytes packed, MutableBytes plain,
                                      Instructions with = best_instructions());

}  // namespace gangway::page
