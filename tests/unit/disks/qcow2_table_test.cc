#include "disks/qcow2_table.h"

#include <endian.h>
#include <gtest/gtest.h>

#include <random>

namespace gangway::disks {
namespace {

TEST(Qcow2Table, KeepsEveryEntryAndSeesEachChange) {
  std::mt19937_64 random(1);
  for (const size_t words : {64, 8192}) {
    for (const uint64_t step : {0, 65536}) {
      std::vector<uint64_t> entries(words);
      for (size_t i = 0; i < words; ++i) entries[i] = htobe64(step * (i + 5));
      const Bytes bytes(reinterpret_cast<const uint8_t*>(entries.data()), 8 * words);
      Qcow2Table before;
      for (int changes = 0; changes < 400; ++changes) {
        const Qcow2Table table(Buffer::copy_of(bytes));
        const Buffer kept = table.entries();
        ASSERT_TRUE(as_text(kept.span()) == as_text(bytes)) << words << " " << changes;
        ASSERT_TRUE(table == Qcow2Table(kept));
        ASSERT_FALSE(table == before);
        before = table;
        entries[changes == 0 ? words - 1 : random() % words] = random();
      }
    }
  }
}

}  // namespace
}  // namespace gangway::disks
