// An allowance is a source's word on how much of a log its offers can fill. A mirror cannot tell
// honest frames from invented ones, so this is its only bound for a destination's log. Any thread.
#pragma once

#include <optional>

#include "proto/vault.pb.h"

namespace gangway::replication {

// The most that a log can need for pages that are offered, each in a frame of its own.
uint64_t log_bytes_for(size_t pages, size_t zero_pages = 0);

// `key` is the destination's ticket key, which that host never learns.
proto::Allowance make_allowance(std::string_view key, uint32_t transfer, uint64_t bytes);
bool is_genuine(const proto::Allowance& allowance, std::string_view key);

// Makes the allowances of one move. Each goes well ahead, so few offers need one.
class AllowanceMaker {
 public:
  explicit AllowanceMaker(std::string key) : key_(std::move(key)) {}
  std::optional<proto::Allowance> for_offer(size_t pages, size_t zero_pages);

 private:
  const std::string key_;
  uint64_t needed_ = 0;
  proto::Allowance last_;
};

}  // namespace gangway::replication
