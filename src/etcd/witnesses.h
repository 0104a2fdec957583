#pragma once

#include "etcd/client.h"

namespace gangway::etcd {

struct Page {
  std::vector<Entry> entries;
  bool more = false;
  bool operator==(const Page&) const = default;
};

// Reads pages of one revision, each from two members that agree on it. A member with a flipped bit
// in a key leaves that record out, or serves an older version of it, and no checksum shows that.
// Loop only.
class Witnesses {
 public:
  static constexpr Duration kTimeout = 20s;  // for one page

  // It may run on after read() has returned, so it must own what it uses.
  using Ask = std::function<Task<Page>(size_t member, Time deadline)>;

  // Members are asked in that order. One's word is enough only if it is the only voter.
  Witnesses(std::vector<size_t> order, size_t voters);

  // Asks one more member whenever one fails, is slow, or differs. If no two agree on a sound page,
  // it goes by the checksums, and then record by record. If that does not tell who is right either,
  // it throws Error::kUnknown.
  Task<Page> read(Ask ask);

 private:
  std::vector<size_t> order_;  // those that gave the last page come first
  const size_t needed_;
};

}  // namespace gangway::etcd
