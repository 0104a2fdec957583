#include "agent/registration.h"

#include <spdlog/spdlog.h>

#include "base/bytes.h"
#include "ledger/rules/guests.h"

namespace gangway::agent {
namespace {

constexpr Duration kRetryInterval = 250ms;

}  // namespace

Task<> Registration::make() {
  for (int failures = 0; const auto error = co_await try_await(try_to_register()); ++failures) {
    if (failures % 20 == 4) spdlog::warn("registering this host: {}", error->what());
    co_await sleep(kRetryInterval);
  }
}

Task<> Registration::try_to_register() {
  while (searched_at_ != store_changes_) {
    const int began_at = store_changes_;
    unmanaged_.merge(co_await find_unmanaged_());
    searched_at_ = began_at;
  }
  co_await ledger_.register_host(record());
}

Task<> Registration::keep(std::function<Task<>()> catch_up) {
  for (;;) {
    // Hosts that have started together must not go on checking in together.
    const Duration early = random_id() % 1000 * 1ms;
    co_await changed_.until([&] { return due_; }, now() + ledger::kCheckInInterval - early);
    if (co_await try_await(renew_if_due(catch_up))) co_await sleep(kRetryInterval);
  }
}

Task<> Registration::renew_if_due(const std::function<Task<>()>& catch_up) {
  if (!due_ && (co_await ledger_.check_in()).SerializeAsString() == record().SerializeAsString()) {
    co_return;
  }
  due_ = false;
  co_await make();
  if (co_await try_await(catch_up())) {
    due_ = true;
    co_await sleep(kRetryInterval);
  }
  if (!due_) co_await ledger_.check_in();  // ends this host's dispute, if it had one
}

void Registration::on_store_changed() {
  ++store_changes_;
  renew_soon();
}

void Registration::renew_soon() {
  due_ = true;
  changed_.notify();
}

void Registration::set_unmanaged(const std::string& guest, bool unmanaged) {
  if (unmanaged ? unmanaged_.insert(guest).second : unmanaged_.erase(guest) != 0) renew_soon();
}

void Registration::set_disk_failed(bool failed) {
  if (disk_failed_ == failed) return;
  disk_failed_ = failed;
  renew_soon();
}

proto::HostRecord Registration::record() const {
  proto::HostRecord host = describe_();
  host.set_disk_failed(disk_failed_);
  for (const std::string& guest : unmanaged_) {
    if (host.unmanaged_guests_size() < ledger::kMaxUnmanagedNames) host.add_unmanaged_guests(guest);
  }
  return host;
}

}  // namespace gangway::agent
