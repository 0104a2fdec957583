// The part of uplink.h that follows grants from their holders' connections to their release.
#include "base/names.h"
#include "net/silence.h"
#include "rack/uplink.h"

namespace gangway::rack {

// Inbound, a host of this rack holds the replies to its calls. No rack's name begins with a slash.
std::string Uplink::holder_of(Direction direction, const net::Connection& asker) const {
  if (direction_of(asker) == kIn) return asker.peer().rack;
  return direction == kIn ? "/" + asker.peer().name : asker.peer().name;
}

Uplink::Account& Uplink::account_of(const net::ConnectionPtr& asker) {
  const auto [account, is_new] = accounts_.try_emplace(asker);
  if (is_new) {
    spawn("releasing grants", [self = shared_from_this(), asker]() -> Task<> {
      co_await sleep(0s);  // it may have closed already, and the caller has a debt to add
      const std::string reason = co_await asker->watch();
      // Another rack's senders may be frozen, whatever became of its leader.
      self->write_off(asker,
                      self->direction_of(*asker) == kIn || reason.starts_with(net::kWasSilent));
      self->accounts_.erase(asker);
    });
  }
  return account->second;
}

void Uplink::note_held(const net::ConnectionPtr& asker, const std::string& to_rack, uint64_t bytes,
                       uint64_t fee) {
  account_of(asker).by_rack[to_rack] += bytes;
  if (direction_of(*asker) == kOut) {
    host_shares_.note_grant(asker->peer().name, HostShares::kPages, bytes);
  } else {
    strangers_.note_grant(asker->peer().rack, bytes, fee, budgets_[kIn].bytes_per_second(), now());
  }
}

void Uplink::write_off(const net::ConnectionPtr& asker, bool is_silent) {
  for (const Direction way : {kOut, kIn}) {
    const uint64_t bytes = close_call(way, account_of(asker).of_calls[way], asker);
    budgets_[way].write_off(bytes);
    holds_[way].doubt(holder_of(way, *asker), bytes, now() + bytes_last(is_silent));
    if (bytes > 0) review_holds();
  }
  for (const auto& [rack, bytes] : account_of(asker).by_rack) {
    proto::ReleaseGrant all;
    all.set_to_rack(rack);
    all.set_delivered(bytes);
    all.set_sender_is_lost(true);
    all.set_sender_is_silent(is_silent);
    if (bytes > 0) release(all, asker);
  }
}

void Uplink::release(proto::ReleaseGrant report, const net::ConnectionPtr& asker) {
  const Direction direction = direction_of(*asker);
  const std::string holder = holder_of(direction, *asker), rack = rack_of(*asker);
  account_of(asker).clock.backdate(report, now());
  auto& account = account_of(asker).by_rack;
  const auto found = account.find(report.to_rack());
  uint64_t none = 0;
  uint64_t& held = found != account.end() ? found->second : none;
  report.set_delivered(std::min(report.delivered(), held));
  report.set_unused(report.sender_is_lost() ? 0
                                            : std::min(report.unused(), held - report.delivered()));
  const uint64_t bytes = report.delivered() + report.unused();
  held -= bytes;
  holds_[direction].release(holder, bytes);
  direction == kOut ? host_shares_.note_release(holder, HostShares::kPages, bytes)
                    : strangers_.note_release(holder, bytes);

  Budget& budget = budgets_[direction];
  if (report.sender_is_lost()) {
    // A stranger's word must not take this uplink's room for long.
    const bool may_be_frozen =
        report.sender_is_silent() && (direction == kOut || !strangers_.contains(rack));
    budget.write_off(bytes, rack);
    holds_[direction].doubt(holder, bytes, now() + bytes_last(may_be_frozen));
    review_holds();
    if (direction == kIn && bytes > 0)
      strangers_.note_write_off(rack, bytes, now() + bytes_last(false) + 1s, now());
  } else {
    for_each_delivery(report, [&](uint64_t part, Time time) { budget.release(part, time, rack); });
    budget.refund(report.unused(), rack);
  }
  report.set_extra(std::min(report.extra(), kMaxChargeBytes));
  report.set_returned(std::min(report.returned(), kMaxChargeBytes));
  charge_for(*asker, direction, report.extra());
  charge_for(*asker, direction == kOut ? kIn : kOut, report.returned());
  report.clear_sent_at_ms();
  if (direction == kOut) pass_on(report);
  changed_.notify();
  may_hold_more_.notify();
}

// Bytes without a grant must reach the receiving rack's leader, even if that is a new one.
void Uplink::pass_on(const proto::ReleaseGrant& report) {
  const std::string& rack = report.to_rack();
  if (!is_name(rack) || rack == network_.identity().rack) return;
  GrantAccount& account = other_leaders_.account(rack);
  account.release(report, budgets_[kOut].bytes_per_second());
  if (report.extra() == 0 || account.is_connected() || !reaching_.insert(rack).second) return;
  spawn("charging another rack", [self = shared_from_this(), rack]() -> Task<> {
    co_await try_await(self->other_leaders_.reach(rack));
    self->reaching_.erase(rack);
  });
}

void Uplink::declare(const proto::Holdings& holdings, const net::ConnectionPtr& asker) {
  const Direction direction = direction_of(*asker);
  const std::string holder = holder_of(direction, *asker);
  if (!asker->is_open()) return;  // the holder may have declared on a later connection
  if (direction == kIn) {
    if (holdings.term() < terms_[holder]) return;
    terms_[holder] = holdings.term();
  }
  for (const auto& [other, account] : accounts_) {
    if (other != asker && direction_of(*other) == direction &&
        holder_of(direction, *other) == holder)
      write_off(other, /*is_silent=*/true);
  }
  const uint64_t doubted = holds_[kOut].in_doubt();
  std::map<std::string, uint64_t> adopted;
  for (const proto::Holdings::Part& part : holdings.held()) {
    if (!part.to_rack().empty() && !is_name(part.to_rack())) continue;
    const uint64_t bytes = holds_[direction].adopt(holder, part.bytes(), now());
    if (bytes == 0) continue;
    budgets_[direction].adopt(bytes, rack_of(*asker));
    note_held(asker, part.to_rack(), bytes, /*fee=*/0);
    if (!part.to_rack().empty()) adopted[part.to_rack()] += bytes;
  }
  holds_[direction].lower_doubt(holder, holdings.in_doubt(), now());
  if (direction == kOut)
    holds_[kIn].lower_doubt(holder_of(kIn, *asker), holdings.in_doubt(), now());
  if (holds_[kOut].in_doubt() < doubted) other_leaders_.declare(adopted, own_holdings());
  review_holds();
  changed_.notify();
  may_hold_more_.notify();
}

proto::Holdings Uplink::own_holdings() const {
  proto::Holdings holdings;
  holdings.set_in_doubt(holds_[kOut].in_doubt());
  holdings.set_term(term_);
  return holdings;
}

// A leader that has been replaced knows nothing of its successor's grants.
Task<proto::Holdings> Uplink::confirmed_holdings() {
  while (!stopped_ && now() >= confirmed_until_) {
    recheck_leadership();
    co_await changed_.wait();
  }
  if (stopped_) throw Error(Error::kConflict, "no longer leads its rack");
  co_return own_holdings();
}

}  // namespace gangway::rack
