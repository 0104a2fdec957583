#include "rack/grant_account.h"

#include "rack/report_clock.h"

namespace gangway::rack {
namespace {

constexpr Duration kReportDelay = 20ms;
constexpr Duration kWindow = 1s;
// Bytes without a grant count against the cap only once they are reported, so only a few may wait:
// the acknowledgements of what was delivered, and so little else that the reserve covers it for
// hundreds of accounts.
constexpr uint64_t kDeliveredPerUnreported = 32;
constexpr double kUnreportedShare = 1e-5;
constexpr uint64_t kLeastUnreported = kKiB;

}  // namespace

// The leader of a new connection has never counted the bytes that have been released.
void GrantAccount::use(net::ConnectionPtr leader, proto::Holdings& holdings) {
  leader_ = std::move(leader);
  if (unreported_since_ && now() > *unreported_since_ + kWindow) take_report();
  delivered_.clear();
  report_.clear_delivered();
  report_.clear_unused();
  send_report();
  if (held_ == 0) return;
  proto::Holdings::Part& part = *holdings.add_held();
  part.set_to_rack(to_rack_);
  part.set_bytes(held_);
}

Task<proto::Grant> GrantAccount::ask(proto::AskGrant request, Duration timeout) {
  if (!is_connected()) throw Error(Error::kUnknown, "there is no leader to ask just now");
  const net::ConnectionPtr leader = leader_;
  request.set_to_rack(to_rack_);
  request.clear_release();
  if (unreported_since_) *request.mutable_release() = take_report();
  proto::Grant grant = co_await leader->call<proto::Grant>(request, timeout);
  if (leader != leader_) throw Error(Error::kUnknown, "the leader has changed");
  grant.set_bytes(std::min(grant.bytes(), request.bytes()));
  if (!request.renews()) held_ += grant.bytes();
  co_return grant;
}

void GrantAccount::release(const proto::ReleaseGrant& report, double bytes_per_second) {
  held_ -= std::min(held_, report.delivered() + report.unused());
  if (report.sender_is_lost()) {
    if (is_connected()) leader_->tell(report);
    return;
  }
  if (!is_connected() && unreported_since_ && now() > *unreported_since_ + kWindow) take_report();
  unreported_since_ = unreported_since_.value_or(now());
  for_each_delivery(report, [&](uint64_t bytes, Time time) {
    delivered_[std::chrono::ceil<std::chrono::milliseconds>(time)] += bytes;
  });
  report_.set_delivered(report_.delivered() + report.delivered());
  report_.set_unused(report_.unused() + report.unused());
  report_.set_extra(report_.extra() + report.extra());
  report_.set_returned(report_.returned() + report.returned());
  const double may_wait = std::max<double>(kLeastUnreported, kUnreportedShare * bytes_per_second) +
                          static_cast<double>(report_.delivered()) / kDeliveredPerUnreported;
  if (report_.extra() + report_.returned() > may_wait) return send_report();
  if (!std::exchange(has_timer_, true))
    spawn("releasing grants", [self = shared_from_this()] { return self->send_when_due(); });
}

Task<> GrantAccount::send_when_due() {
  while (unreported_since_ && now() < *unreported_since_ + kReportDelay)
    co_await sleep(*unreported_since_ + kReportDelay - now());
  has_timer_ = false;
  send_report();
}

void GrantAccount::send_report() {
  if (unreported_since_ && is_connected()) leader_->tell(take_report());
}

proto::ReleaseGrant GrantAccount::take_report() {
  proto::ReleaseGrant report = std::exchange(report_, {});
  report.set_to_rack(to_rack_);
  ReportClock::stamp(report, now());
  for (const auto& [time, bytes] : std::exchange(delivered_, {})) {
    if (now() < time + 1ms) break;
    proto::ReleaseGrant::Part& part = *report.add_earlier();
    part.set_bytes(bytes);
    part.set_ms_ago((now() - time) / 1ms);
  }
  unreported_since_.reset();
  return report;
}

void for_each_delivery(const proto::ReleaseGrant& report,
                       const std::function<void(uint64_t, Time)>& visit) {
  const Time received = now();
  uint64_t left = report.delivered();
  for (const proto::ReleaseGrant::Part& part : report.earlier()) {
    const uint64_t bytes = std::min(part.bytes(), left);
    left -= bytes;
    if (bytes > 0) visit(bytes, received - std::min<Duration>(part.ms_ago() * 1ms, kWindow));
  }
  if (left > 0) visit(left, received);
}

}  // namespace gangway::rack
