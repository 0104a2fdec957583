#include "page/name_predictor.h"

namespace gangway::page {
namespace {

uint64_t check_of(std::span<const Name> names) {
  return hash_text({reinterpret_cast<const char*>(names.data()), names.size_bytes()});
}

}  // namespace

void NamePredictor::learn(std::span<const Name> names) {
  for (size_t i = 1; i < names.size(); ++i) {
    if (successors_.size() >= kMaxNames && !successors_.contains(names[i - 1])) continue;
    Successor& successor = successors_[names[i - 1]];
    if (successor.name == names[i]) {
      successor.confirmed = true;
    } else if (!std::exchange(successor.confirmed, false)) {
      successor.name = names[i];
    }
  }
}

std::vector<Name> NamePredictor::shorten(std::span<const Name> names, proto::NameRuns& runs) const {
  const auto is_predicted = [&](size_t i) {
    const auto known = successors_.find(names[i - 1]);
    return known != successors_.end() && known->second.confirmed && known->second.name == names[i];
  };
  std::vector<Name> sent;
  size_t run_end = 0;
  for (size_t i = 0; i < names.size();) {
    sent.push_back(names[i++]);
    const size_t run_begin = i;
    while (i < names.size() && is_predicted(i)) ++i;
    if (i == run_begin) continue;
    runs.add_lengths(run_begin - run_end);
    runs.add_lengths(i - run_begin);
    run_end = i;
  }
  runs.set_check(check_of(names));
  return sent;
}

std::optional<std::vector<Name>> NamePredictor::expand(std::span<const Name> sent,
                                                       const proto::NameRuns& runs,
                                                       size_t count) const {
  std::vector<Name> names;
  for (int i = 0; i + 1 < runs.lengths_size(); i += 2) {
    const size_t given = runs.lengths(i);
    const size_t predicted = runs.lengths(i + 1);
    if (given == 0 || given > sent.size() || names.size() + given + predicted > count) {
      return std::nullopt;
    }
    names.insert(names.end(), sent.begin(), sent.begin() + given);
    sent = sent.subspan(given);
    for (size_t k = 0; k < predicted; ++k) {
      const auto known = successors_.find(names.back());
      if (known == successors_.end()) return std::nullopt;
      names.push_back(known->second.name);
    }
  }
  names.insert(names.end(), sent.begin(), sent.end());
  if (names.size() != count || check_of(names) != runs.check()) return std::nullopt;
  return names;
}

}  // namespace gangway::page
