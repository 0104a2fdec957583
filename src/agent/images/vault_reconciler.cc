#include "agent/images/vault_reconciler.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "agent/images/restore_image.h"
#include "base/lists.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::agent {
namespace {

constexpr Duration kMinInterval = 100ms;  // between two readings of the assignments
constexpr Duration kRetryInterval = 2s;
constexpr Duration kOpenGangPollInterval = 3s;
constexpr Duration kIdlePollInterval = 1min;

// The same image, with its holders as they are now.
proto::Image latest(const proto::Image& image, const proto::HostAssignments& assignments) {
  for (const proto::GuestRecord& guest : assignments.guests()) {
    if (guest.image().root() == image.root() && guest.image().log() == image.log()) {
      return guest.image();
    }
  }
  return image;
}

// A host also learns of the images of guests that it merely runs, but not their keys.
std::vector<proto::Image> images_kept_by(const std::string& host,
                                         const proto::HostAssignments& assignments) {
  std::vector<proto::Image> images;
  for (const proto::GuestRecord& guest : assignments.guests()) {
    if (ledger::has_part_in_image(guest, host)) images.push_back(guest.image());
  }
  return images;
}

}  // namespace

VaultReconciler::VaultReconciler(vault::Vault& vault, rack::Member& member,
                                 ledger::FencedLedgerClient& ledger, dedup::Service& dedup,
                                 const LocalGuests& local_guests, bool scrubs)
    : vault_(vault),
      member_(member),
      ledger_(ledger),
      repairer_(vault, member, ledger, dedup, local_guests, [this] { wake(); }) {
  spawn("keeping images", follow_assignments());
  spawn("polling for replica assignments", poll());
  if (scrubs) spawn("scrubbing images", scrubber_.run([this] { wake(/*verify_all=*/true); }));
}

void VaultReconciler::wake(bool verify_all) {
  woken_ = true;
  verify_all_ |= verify_all;
  waking_.notify();
}

Task<> VaultReconciler::restore(guest::LocalGuest& local_guest, proto::Image image) {
  const proto::HostAssignments assignments = co_await ledger_.unfenced().assignments();
  image = latest(image, assignments);
  std::optional<Error> error;
  {
    replication::RepairingReader repairing_reader(vault_, member_, image,
                                                  holders_of(image, assignments));
    repairing_reader.on_read = [this] { restored_at_ = now(); };
    ++restoring_;
    error = co_await try_await(restore_image(repairing_reader, image.root(), local_guest));
    --restoring_;
  }
  repairer_.mark_unverified(image);  // what was repaired on the way is not synced yet
  wake();
  if (!error) co_return;
  // The image may be moving between holders. The new one may have been asked before it had a frame,
  // and the old one after it had dropped it.
  if (error->kind() == Error::kCorrupt &&
      latest(image, co_await ledger_.unfenced().assignments()).SerializeAsString() !=
          image.SerializeAsString()) {
    throw Error(Error::kUnknown, "its image moved to other holders while it was being read");
  }
  throw Error(*error);
}

Task<> VaultReconciler::follow_assignments() {
  for (;;) {
    co_await waking_.until([&] { return woken_; });
    woken_ = false;
    if (const auto error = co_await try_await(reconcile())) {
      spdlog::warn("maintaining images: {}", error->what());
      co_await waking_.until([&] { return woken_; }, now() + kRetryInterval);
      woken_ = true;
    }
    co_await sleep(kMinInterval);
  }
}

// Nobody tells a host that an image has been committed in one of its logs, or that a gang is over.
// It is told when an image is dropped, but that message may be lost. An empty vault asks
// too, since a late commit may name a host whose disk has been replaced meanwhile.
Task<> VaultReconciler::poll() {
  for (Time polled = now();;) {
    co_await sleep(kOpenGangPollInterval);
    const auto is_staging = std::bind_front(&rack::Member::is_staging, &member_);
    if (gc_.has_uncollected_logs(is_staging) || now() >= polled + kIdlePollInterval) {
      polled = now();
      wake();
    }
  }
}

Task<> VaultReconciler::reconcile() {
  // Listed first, since a log that is made after the assignments are read may be of a newer gang.
  const Logs logs = vault_.logs();
  const bool verify_all = verify_all_;
  const proto::HostAssignments assignments =
      ledger::one_record_per_image(co_await ledger_.unfenced().assignments());
  if (verify_all) verify_all_ = false;

  repairer_.take_assignments(assignments, verify_all);
  const auto is_open = [&](const auto& log) {
    return has(assignments.open_gangs(), log->gang()) && !member_.is_staging(log->gang());
  };
  scrubber_.set_images(repairer_.held(), std::ranges::any_of(logs, is_open));
  // Garbage goes first, since a repair may need its space.
  const auto gc_failure = co_await try_await(collect_garbage(logs, assignments));
  if (repairer_.has_work()) {
    co_await repairer_.repair(assignments);
    woken_ = true;  // the repairs have changed the assignments, and may let a log be trimmed
  }
  if (gc_failure) throw Error(*gc_failure);
}

Task<> VaultReconciler::collect_garbage(const Logs& logs,
                                        const proto::HostAssignments& assignments) {
  const std::vector<proto::Image> images = images_kept_by(member_.name(), assignments);
  std::optional<Error> failure;
  for (const auto& log : logs) {
    // A restore may be storing the frames of an image that these assignments do not name yet.
    if (has(assignments.open_gangs(), log->gang()) || restoring_ > 0) continue;
    if (repairer_.is_copying_into(log->id())) continue;
    if (auto error = co_await try_await(gc_.collect(log, images))) failure = std::move(error);
  }
  if (failure) throw Error(*failure);
}

}  // namespace gangway::agent
