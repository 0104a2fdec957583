#include "ledger/server/call_shares.h"

#include <spdlog/spdlog.h>

namespace gangway::ledger {
namespace {

constexpr double kReplyBytesPerSecond = 32 * kMiB;

}  // namespace

Task<LifoLimiter::Permit> CallShares::acquire(std::string host, Kind kind) {
  Share& share = shares_[{host, kind}];
  LifoLimiter::Permit permit = co_await share.under_way.acquire();
  share.paid_until = std::max(share.paid_until, now()) + kCostOfCall;
  const Duration wait = share.paid_until - now() - kBurstCalls * kCostOfCall;
  if (wait <= 0s) co_return permit;
  if (now() >= next_warning_) {
    next_warning_ = now() + 10s;
    spdlog::warn("{} has called the ledger too often, so its calls wait", host);
  }
  co_await sleep(wait);
  co_return permit;
}

void CallShares::charge_reply(const std::string& host, Kind kind, size_t bytes) {
  Time& paid_until = shares_[{host, kind}].paid_until;
  paid_until = std::max(paid_until, now()) + from_seconds(bytes / kReplyBytesPerSecond);
}

}  // namespace gangway::ledger
