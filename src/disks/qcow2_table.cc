#include "disks/qcow2_table.h"

#include <endian.h>

namespace gangway::disks {

Qcow2Table::Qcow2Table(Buffer entries) {
  constexpr size_t kLeastSaving = 8;  // times
  const size_t most_runs = entries.size() / kLeastSaving / sizeof(Run);
  std::vector<Run> runs;
  const auto word_at = [&](size_t i) { return be64toh(load<uint64_t>(entries.data() + 8 * i)); };
  for (size_t i = 0, words = entries.size() / 8; i < words; i += runs.back().count) {
    if (runs.size() == most_runs) {
      whole_ = std::move(entries);
      return;
    }
    Run run{word_at(i), i + 1 < words ? word_at(i + 1) - word_at(i) : 0};
    while (i + run.count < words && word_at(i + run.count) == run.first + run.count * run.step)
      ++run.count;
    runs.push_back(run);
  }
  runs_ = std::move(runs);
}

Buffer Qcow2Table::entries() const {
  if (runs_.empty()) return whole_;
  size_t words = 0;
  for (const Run& run : runs_) words += run.count;
  Buffer entries(8 * words);
  uint8_t* next = entries.data();
  for (const Run& run : runs_) {
    for (uint64_t i = 0; i < run.count; ++i, next += 8)
      store_at(next, uint64_t{htobe64(run.first + i * run.step)});
  }
  return entries;
}

}  // namespace gangway::disks
