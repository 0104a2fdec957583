#include "ledger/client/permissions.h"

namespace gangway::ledger {
namespace {

// A leader that keeps quiet about the end of a drain prolongs its permissions by at most this much.
constexpr Duration kRenewalInterval = 10s;
constexpr Duration kRetryDelay = 250ms;

}  // namespace

Permissions::Permissions(Client& ledger) : ledger_(ledger) {
  spawn("renewing permissions", keep_current());
}

void Permissions::renew(const std::string& gang) {
  due_.insert(gang);
  became_due_.notify();
}

Permissions::Access Permissions::last(const std::string& gang) const {
  check_on_loop();
  const auto found = answers_.find(gang);
  return found == answers_.end() ? nullptr : found->second;
}

Task<Permissions::Access> Permissions::get(std::string gang, Condition is_enough) {
  const auto will_do = [&](const Access& access) {
    return access && (!is_enough || is_enough(*access));
  };
  if (Access access = last(gang); will_do(access)) co_return access;
  const Semaphore::Permit permit = co_await asking_.acquire();
  if (Access access = last(gang); will_do(access)) co_return access;

  const auto access = std::make_shared<const proto::GangAccess>(co_await ledger_.check_gang(gang));
  changed_.notify();
  if (!access->has_gang()) {
    answers_.erase(gang);
    throw Error(Error::kDenied, "the ledger has no open drain {:.64}", gang);
  }
  if (answers_.empty()) became_due_.notify();
  co_return answers_[gang] = access;
}

Task<Permissions::Access> Permissions::get_new(std::string gang) {
  return get(std::move(gang), [](const proto::GangAccess&) { return false; });
}

Task<> Permissions::keep_current() {
  for (Time next_renewal = now();;) {
    co_await became_due_.until([&] { return !due_.empty() || !answers_.empty(); });
    co_await became_due_.until([&] { return !due_.empty(); }, next_renewal);
    if (now() >= next_renewal) {
      for (const auto& [gang, access] : answers_) due_.insert(gang);
      next_renewal = now() + kRenewalInterval;
    }
    for (const std::string& gang : std::exchange(due_, {})) {
      const auto error = co_await try_await(get_new(gang));
      if (!error || error->kind() != Error::kUnknown) continue;
      due_.insert(gang);
      co_await sleep(kRetryDelay);
    }
  }
}

}  // namespace gangway::ledger
