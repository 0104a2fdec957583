// A list that goes into a record of the store has a bound. Its message then has `totals`, which
// says how long each list that was cut short would be: see api::Drain. Any thread.
#pragma once

#include <algorithm>
#include <string>

namespace gangway::ledger {

// Notes that the list of that name has `listed` of `total` entries.
void note_total(auto& message, const std::string& name, size_t listed, size_t total) {
  if (total > listed) {
    (*message.mutable_totals())[name] = total;
  } else {
    message.mutable_totals()->erase(name);
  }
}

// Keeps the first `most` entries of a list of that message, which must be whole.
void cut_short(auto& message, const std::string& name, auto* list, int most) {
  const int total = list->size();
  if (total > most) list->DeleteSubrange(most, total - most);
  note_total(message, name, list->size(), total);
}

// How many entries that list lacks.
size_t count_unlisted(const auto& message, const std::string& name, size_t listed) {
  const auto total = message.totals().find(name);
  return total == message.totals().end() ? 0 : std::max<size_t>(total->second, listed) - listed;
}

}  // namespace gangway::ledger
