#include "rack/inbound_grants.h"

#include "rack/budget.h"

namespace gangway::rack {
namespace {

// All stocks together hold at most a tenth of what that uplink carries in a second.
constexpr uint32_t kAmpleIdlePercent = 20;
constexpr size_t kAsksInStock = 3;
constexpr size_t kLeastAskAhead = kMiB;  // a slower rack asks seldom anyway

}  // namespace

Task<proto::Grant> InboundGrants::take(const proto::AskGrant& request, double bytes_per_second) {
  if (request.renews()) co_return co_await ask(request);
  give_back_expired(bytes_per_second);
  proto::Grant grant;
  if (stock_.bytes() >= request.bytes()) {
    grant.set_bytes(stock_.take(request.bytes()));
    grant.set_idle_percent(idle_percent_);
  } else {
    grant = co_await ask(request);
  }
  stock_.note_sent(grant.bytes(), now());
  ask_ahead(bytes_per_second);
  co_return grant;
}

Task<proto::Grant> InboundGrants::ask(proto::AskGrant request) {
  const net::ConnectionPtr leader = account_->leader();
  const Time asked = now();
  try {
    const proto::Grant grant = co_await account_->ask(request, net::Connection::kDefaultTimeout);
    if (request.renews()) co_return grant;
    if (grant.bytes() == 0) throw Error(Error::kUnknown, "it granted nothing");
    idle_percent_ = grant.idle_percent();
    stock_.note_answer(now() - asked, Duration());
    co_return grant;
  } catch (const Error& error) {
    idle_percent_ = 0;
    leader->close(error.what());
    throw;
  }
}

void InboundGrants::ask_ahead(double bytes_per_second) {
  const size_t target = stock_.target(now());
  const size_t each =
      std::min<size_t>(target / kAsksInStock, Budget::largest_grant_at(bytes_per_second));
  if (idle_percent_ < kAmpleIdlePercent || each < kLeastAskAhead) return;
  if (stock_.bytes() + asked_ahead_ + each > target) return;
  asked_ahead_ += each;
  spawn("asking ahead", [this, self = shared_from_this(), each, bytes_per_second]() -> Task<> {
    proto::AskGrant request;
    request.set_bytes(each);
    request.set_urgency(proto::AskGrant::BULK);
    proto::Grant grant;
    const bool failed = (co_await try_await(ask(request), grant)).has_value();
    asked_ahead_ -= each;
    if (failed) co_return;
    stock_.add(grant.bytes(), now());
    co_await sleep(GrantStock::kLifetime);
    give_back_expired(bytes_per_second);
  });
}

void InboundGrants::give_back_expired(double bytes_per_second) {
  proto::ReleaseGrant report;
  report.set_unused(stock_.drop_expired(now()));
  if (report.unused() > 0) account_->release(report, bytes_per_second);
}

}  // namespace gangway::rack
