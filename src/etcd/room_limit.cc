#include "etcd/room_limit.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <nlohmann/json.hpp>
#include <ranges>

#include "etcd/checksum.h"

namespace gangway::etcd {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr uint64_t kNoLimit = UINT64_MAX;

Task<uint64_t> read_limit(Client& etcd, bool may_be_stale) {
  const nlohmann::json request = {{"key", absl::Base64Escape(kRoomLimitKey)},
                                  {"serializable", may_be_stale}};
  const nlohmann::json reply = co_await etcd.call("/v3/kv/range", request.dump(), kReadTimeout);
  if (!reply.contains("kvs")) co_return kNoLimit;
  std::string text;
  uint64_t limit = 0;
  const bool is_sound =
      absl::Base64Unescape(reply.value(nlohmann::json::json_pointer("/kvs/0/value"), ""), &text) &&
      remove_checksum(kRoomLimitKey, text) && absl::SimpleAtoi(text, &limit);
  co_return is_sound ? limit : 0;
}

}  // namespace

uint64_t largest_database_within(uint64_t room) {
  const auto sizes = std::views::iota(uint64_t{1}, room + 1);
  const auto fits = [&](uint64_t bytes) { return catch_up_room(bytes) <= room; };
  return static_cast<uint64_t>(std::ranges::partition_point(sizes, fits) - sizes.begin());
}

Task<uint64_t> size_for_room(Client& etcd) {
  const uint64_t size = etcd.database_bytes();
  if (catch_up_room(size) == catch_up_room(0)) co_return size;
  uint64_t limit = 0;
  // The store may have no majority until a member has caught up.
  if (co_await try_await(read_limit(etcd, /*may_be_stale=*/false), limit))
    co_await try_await(read_limit(etcd, /*may_be_stale=*/true), limit);
  co_return std::min(size, limit);
}

Task<std::optional<uint64_t>> size_for_relay(Client& etcd) {
  uint64_t limit = 0;
  if (co_await try_await(read_limit(etcd, /*may_be_stale=*/false), limit))
    co_return co_await size_for_room(etcd);
  if (limit == kNoLimit) co_return std::nullopt;
  co_return std::min(etcd.database_bytes(), limit);
}

}  // namespace gangway::etcd
