#include "rack/ledger_pacer.h"

#include "ledger/rules/reserve.h"
#include "proto/rack.pb.h"

namespace gangway::rack {
namespace {

using ledger::CallBytes;
using ledger::Urgent;

constexpr uint64_t kKeptForUrgent = ledger::kHostShare / 3;
// The reserve holds every share, used or not. So a call that fits in this part needs no grant, and
// takes no room from pages.
constexpr uint64_t kUsedFirst = ledger::kHostShare / 3;
constexpr Duration kWindow = 1s;
constexpr Duration kAskAgain = 200ms;  // a leader that could not grant
constexpr Duration kLookAtShare = 10ms;

// For how long a call waits for the leader's answer before it tries the share as well. An honest
// leader answers in time, so that few of its grants go unused.
Duration patience_of(Urgent urgent) {
  return urgent == Urgent::kNo ? 5s : urgent == Urgent::kSoon ? 250ms : 0ms;
}

proto::CallBytes to_proto(CallBytes bytes) {
  proto::CallBytes message;
  message.set_out(bytes.out);
  message.set_in(bytes.in);
  return message;
}

uint64_t excess(uint64_t bytes, uint64_t limit) { return bytes - std::min(bytes, limit); }

}  // namespace

struct LedgerPacer::LeadersGrant {
  net::ConnectionPtr leader;
  CallBytes asked;
  Time asked_at = now();
  bool answered = false;
  bool abandoned = false;  // the call has gone without it
  proto::CallBytes granted;

  bool is_granted() const { return granted.in() > 0; }
  void release(CallBytes used) {
    proto::ReleaseCall report;
    *report.mutable_extra() =
        to_proto({excess(used.out, asked.out), excess(used.in, granted.in())});
    report.mutable_covered()->set_out(excess(std::min(used.out, asked.out), granted.out()));
    *report.mutable_granted() = std::exchange(granted, {});
    leader->tell(report);
  }
};

void LedgerPacer::use(net::ConnectionPtr leader) {
  if (leader_) leader_->close("another connection replaces it");
  leader_ = std::move(leader);
}

uint64_t LedgerPacer::in_doubt() const {
  uint64_t bytes = 0;
  for (const auto& grant : in_use_) {
    if (grant->leader != leader_) bytes += std::max(grant->granted.out(), grant->granted.in());
  }
  return bytes;
}

void LedgerPacer::end_call(const std::shared_ptr<LeadersGrant>& grant, CallBytes used) {
  in_use_.remove(grant);
  grant->release(used);
  if (grant->leader == leader_) return;
  proto::Holdings holdings;
  holdings.set_in_doubt(in_doubt());
  leader_->tell(holdings);
}

Task<LedgerPacer::Grant> LedgerPacer::acquire(Ask ask) {
  if (ask.urgent == Urgent::kLeader)
    co_return Grant{.release = [this](CallBytes used) { charge(used); }};
  if (const CallBytes cost = ask.cost();
      waiting_for_share_.empty() && share_in_use() + std::max(cost.out, cost.in) <= kUsedFirst) {
    co_return take_from_share(ask).value();
  }
  const Turn turn{-static_cast<int>(ask.urgent), ++arrived_};
  const Duration patience = patience_of(ask.urgent);
  const auto changed = std::make_shared<CondVar>();
  std::shared_ptr<LeadersGrant> asked;
  std::optional<Grant> grant;
  for (Time next_ask{}; ask.is_wanted();) {
    if (asked && asked->is_granted() && asked->leader != leader_) {
      asked = nullptr;  // the present leader has not been told of it
    } else if (asked && asked->is_granted()) {
      const uint64_t cut = std::min(excess(asked->asked.in, asked->granted.in()), ask.spare);
      const uint64_t out = asked->granted.out();
      grant = Grant{.cut = cut,
                    .pace = out < asked->asked.out ? out : 0,
                    .holds = [leader = asked->leader] { return leader->is_open(); },
                    .release = std::bind_front(&LedgerPacer::end_call, this, asked)};
      in_use_.push_back(asked);
      asked = nullptr;
      break;
    }
    if (asked && asked->answered) {
      asked = nullptr;
      next_ask = now() + kAskAgain;
    }
    const bool will_ask = !asked && has_leader() && now() >= next_ask;
    const Time patient_until = (asked ? asked->asked_at : now()) + patience;
    if ((asked || will_ask) && now() < patient_until) {
      leave_queue(turn);
    } else {
      waiting_for_share_.emplace(turn, changed);
    }
    const bool is_first = !waiting_for_share_.empty() && waiting_for_share_.begin()->first == turn;
    if (is_first) grant = take_from_share(ask);
    if (grant) break;
    if (will_ask) asked = ask_leader(ask, changed);
    if (asked && asked->answered) continue;
    co_await changed->wait(now() + (is_first ? kLookAtShare : kAskAgain));
  }
  leave_queue(turn);
  if (asked) asked->abandoned = true;
  if (asked && asked->is_granted()) asked->release({});
  co_return grant.value_or(Grant());
}

std::shared_ptr<LedgerPacer::LeadersGrant> LedgerPacer::ask_leader(
    const Ask& ask, std::shared_ptr<CondVar> answered) {
  auto grant = std::make_shared<LeadersGrant>();
  grant->leader = leader_;
  grant->asked = ask.cost();
  proto::AskCallGrant request;
  *request.mutable_bytes() = to_proto(grant->asked);
  request.set_urgent(ask.urgent != Urgent::kNo);
  // It runs on after the call has stopped waiting, since a late grant must be released too.
  spawn("asking for a grant", [grant, request, answered]() -> Task<> {
    co_await try_await(grant->leader->call<proto::CallBytes>(request, 24h), grant->granted);
    grant->answered = true;
    answered->notify();
    if (grant->abandoned && grant->is_granted()) grant->release({});
  });
  return grant;
}

uint64_t LedgerPacer::share_in_use() {
  for (; !spent_.empty() && spent_.begin()->first <= now(); spent_.erase(spent_.begin()))
    share_in_use_ -= spent_.begin()->second;
  return share_in_use_;
}

// A request cannot be cut. One that is larger than the share takes all of it, and is slow.
std::optional<LedgerPacer::Grant> LedgerPacer::take_from_share(const Ask& ask) {
  const uint64_t limit = ledger::kHostShare - (ask.urgent == Urgent::kYes ? 0 : kKeptForUrgent);
  const uint64_t room = excess(limit, share_in_use());
  const CallBytes cost = ask.cost();
  if (room < std::min(std::max(cost.out, excess(cost.in, ask.spare)), limit)) return std::nullopt;
  const uint64_t taken = std::min(std::max(cost.out, cost.in), room);
  share_in_use_ += taken;
  const auto release = [this, taken](CallBytes used) {
    const uint64_t bytes = std::max(used.out, used.in);
    share_in_use_ -= excess(taken, bytes);
    spent_.emplace(now() + kWindow, std::min(taken, bytes));
    if (!waiting_for_share_.empty()) waiting_for_share_.begin()->second->notify();
    proto::ReleaseCall report;  // the leader reports all that crosses its uplink
    *report.mutable_covered() = to_proto(used);
    if (leader_) leader_->tell(report);
  };
  return Grant{.cut = std::min(excess(cost.in, taken), ask.spare),
               .pace = cost.out > taken ? taken : 0,
               .release = release};
}

void LedgerPacer::leave_queue(Turn turn) {
  if (waiting_for_share_.erase(turn) != 0 && !waiting_for_share_.empty())
    waiting_for_share_.begin()->second->notify();
}

void LedgerPacer::charge(CallBytes bytes) {
  proto::ReleaseCall report;
  *report.mutable_extra() = to_proto(bytes);
  if (leader_) leader_->tell(report);
}

}  // namespace gangway::rack
