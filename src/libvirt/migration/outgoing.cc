#include "libvirt/migration/outgoing.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/obstacles.h"
#include "libvirt/connection/status.h"
#include "libvirt/inventory/description.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/migration/notes.h"
#include "libvirt/migration/offered_xml.h"
#include "libvirt/migration/old_labels.h"
#include "libvirt/migration/quiet_stop.h"
#include "libvirt/migration/variables.h"
#include "libvirt/qemu/channels.h"
#include "libvirt/qemu/display.h"
#include "libvirt/storage/owners.h"
#include "libvirt/storage/servers.h"
#include "proto/domain_move.pb.h"

namespace gangway::libvirt {
namespace {

constexpr char kHasBegun[] = "has-begun-to-leave";
// QEMU has this long to catch up with the guest, and the time for a slow pass over its memory.
constexpr Duration kMinApproachLimit = 1min;
constexpr uint64_t kSlowestPass = 32 * kMiB;  // in a second
constexpr Duration kBetweenLooksAtDisks = 1s;
constexpr Duration kDisksAnswerWithin = 2s;  // or an abort leaves the job until they do

// One may have been plugged in since the domain was listed. The answer holds while a job does.
void check_no_obstacle(const std::string& name) {
  const auto live = read_definition(read_status(name).first_child().child("domain")).libvirt();
  if (!live.obstacle().empty()) throw Error(Error::kConflict, "{}", live.obstacle());
}

// Likewise. It looks names up, so no job may wait for it. A later change alters the offered XML.
void check_servers(const std::string& xml) {
  if (const std::string why = why_server_stays(parse_xml(xml).child("domain")); !why.empty())
    throw Error(Error::kConflict, "{}", why);
}

bool answer_soon(const StalledDisks& disks) {
  const auto answered = std::make_shared<std::promise<void>>();
  const std::future<void> answer = answered->get_future();
  disks.run_after([answered] { answered->set_value(); });
  return answer.wait_for(kDisksAnswerWithin) == std::future_status::ready;
}

void end_attempt(Attempt& attempt, const Hold& hold, const ImageLinks& images) {
  const bool stays_paused = attempt.cancel();
  if (stays_paused && hold.exists()) hold.begin(/*was_running=*/false);
  if (attempt.owes_a_suspend()) hold.begin_owing_a_suspend();
  if (!hold.exists()) images.settle();  // or else whoever ends the hold does
}

}  // namespace

Outgoing::Outgoing(std::string uri, const proto::LibvirtDomain& domain,
                   const guest::ProcessMemory& memory, DomainMemory& with_annex, Path directory,
                   const ImageLinks& images)
    : uri_(std::move(uri)),
      uuid_(domain.uuid()),
      name_(domain.name()),
      memory_(memory),
      with_annex_(with_annex),
      directory_(std::move(directory)),
      notes_(notes_of(directory_)),
      images_(images),
      throttle_(memory.process()) {}

Outgoing::LargeState Outgoing::estimate_large_state() const {
  return measure_displays(memory_.process());
}

std::string Outgoing::begin() {
  cancel();
  // Its pause would be taken for a user's, and the guest would never run again.
  if (hold_.exists()) throw Error(Error::kConflict, "it is still paused after an earlier move");
  if (stalls_.were_found()) stalls_.check();  // the last job may still wait for them
  auto turn = jobs_.take_turn();
  std::shared_ptr<SourceJob> job;
  try {
    job = jobs_.begin<SourceJob>();
  } catch (const Error& error) {
    obstacles_.note_if_lasting(error);
    throw;
  }
  const std::string xml = job->xml(), cookie = job->cookie();
  jobs_.drop(std::move(job));
  turn.unlock();
  if (const std::string reason = why_move_must_wait(name_); !reason.empty())
    throw Error(Error::kConflict, "{}", reason);
  records_ = std::make_unique<QemuRecords>(memory_);
  offered_devices_ = records_->devices();
  with_annex_.fill_annex(records_->read_small_blocks());
  check_no_obstacle(name_);
  check_servers(xml);
  replace_unsynced_file(notes_ / kHasBegun, "");
  // QEMU skips the unplugged part of such memory.
  if (absl::StrContains(xml, "<memory model='virtio-mem'")) starts_late_ = true;
  offered_xml_ = hardware_of(xml);
  proto::DomainOffer offer;
  offer.set_live_xml(
      without_old_labels(uri_, uuid_, OwnerLock::note_at_source(uri_, uuid_, notes_)));
  link_tag_ = random_id();
  offer.set_link_tag(link_tag_);
  offer.set_annex_pages(with_annex_.annex_pages());
  disks_.add_to(offer);
  stalls_.set_files(disks_.offered());
  stalls_.check();  // or the destination's QEMU would hang as it opens them
  *offer.mutable_variables() = variables::copy_of(offered_xml_);
  offered_variables_ = offer.variables().content();
  offer.set_xml(managers_xml_.to_offer(uri_, uuid_, without_old_labels(uri_, uuid_, xml)));
  offer.set_cookie(cookie);
  offer.set_autostart(is_autostart_parked(name_));
  return offer.SerializeAsString();
}

void Outgoing::accept(std::string_view answer) {
  proto::DomainAnswer parsed;
  if (!parsed.ParseFromArray(answer.data(), answer.size())) {
    throw Error(Error::kCorrupt, "the destination's answer is garbled");
  }
  disks_.check_copies(parsed);
  prepared_cookie_ = checked_cookie(parsed.cookie());
}

std::optional<Duration> Outgoing::quiet_stop() {
  stalls_.check();
  cancel();
  const auto turn = jobs_.take_turn();
  const ShortSlices slices(memory_.process().pid());
  std::optional<Duration> stop;
  jobs_.unless_others_have_one([&] { stop = stop_quietly(uri_, uuid_, hold_); });
  return stop;
}

bool Outgoing::has_begun() const { return std::filesystem::exists(notes_ / kHasBegun); }

void Outgoing::start_late_if_qemu_cannot_wait() {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Attempt> last = attempt_;
  lock.unlock();
  if (!last || is_approaching_ || !last->saver().could_not_wait()) return;
  last->check();
  cancel();
}

void Outgoing::get_ready() {
  start_late_if_qemu_cannot_wait();
  if (starts_late_) return;
  const auto begun = begin_attempt();
  if (!begun) {
    attempt()->check();
    return;
  }
  try {
    if (begun->saver().read_ahead(memory_.process(), has_small_state(offered_xml_))) return;
  } catch (const Error& error) {
    throw explain(*begun, error);
  }
  begun->note_stopped_early();
  throw Error(Error::kFailed, "QEMU stopped the guest before it was asked to");
}

std::shared_ptr<Attempt> Outgoing::begin_attempt() {
  const auto turn = jobs_.take_turn();
  std::unique_lock lock(mutex_);
  if (attempt_) return nullptr;
  auto begun = jobs_.begin<Attempt>(images_, hold_);
  const std::string xml = begun->job().xml();
  try {
    const std::string reason = hardware_of(xml) != offered_xml_
                                   ? "the domain was changed during its move"
                                   : why_move_must_wait(name_);
    if (!reason.empty()) throw Error(Error::kConflict, "{}", reason);
    begun->check_before_start();
    check_no_obstacle(name_);
    disks_.check_as_opened();
    linked_images_ = images_.keep(disks_.check_unchanged(), link_tag_);
  } catch (const Error&) {
    jobs_.drop(std::move(begun));
    throw;
  }
  begun->job().prepare_anchor(memory_.process());
  begun->start(directory_, memory_.pages() * kPageSize, prepared_cookie_);
  attempt_ = begun;
  is_approaching_ = false;
  lock.unlock();
  if (const std::string reason = why_blocks_are_unmovable(memory_); !reason.empty())
    throw Error(Error::kConflict, "{}", reason);
  return begun;
}

// The stream also ends when the watch has cancelled the job, which then knows the better reason.
Error Outgoing::explain(Attempt& failed, const Error& error) {
  obstacles_.note_if_lasting(error);
  if (absl::StrContains(error.what(), "paused due to previous migration"))
    return obstacles_.note_saved_while_suspended();
  try {
    failed.check();
  } catch (const Error& change) {
    if (change.kind() == Error::kConflict) return change;
  }
  return error;
}

std::shared_ptr<Attempt> Outgoing::attempt() {
  const std::lock_guard lock(mutex_);
  if (!attempt_) throw Error(Error::kFailed, "the domain's migration has been cancelled");
  return attempt_;
}

std::optional<Time> Outgoing::approach_pause(Time deadline) {
  if (!is_approaching_ && !stalls_.check_briefly()) return std::nullopt;
  start_late_if_qemu_cannot_wait();
  const bool is_late = starts_late_ && begin_attempt();
  const auto current = attempt();
  // QEMU opens its images again by their paths as it ends its stream. It is better not to come
  // that far with one that has been replaced.
  if (!is_late && (!is_approaching_ || now() > next_look_at_disks_)) {
    disks_.check_unchanged();
    next_look_at_disks_ = now() + kBetweenLooksAtDisks;
  }
  if (!is_approaching_.exchange(true)) {
    if (const std::lock_guard lock(mutex_); attempt_) slices_.emplace(memory_.process().pid());
    if (is_late) current->allow_stop();
    const bool is_running = current->check();
    current->allow_stop();
    if (!hold_.owes_a_suspend()) hold_.begin(is_running);
    approach_ends_ = now() + kMinApproachLimit + 1s * (memory_.pages() * kPageSize / kSlowestPass);
  }
  if (now() > approach_ends_) throw Error(Error::kFailed, "QEMU did not come to its pause");
  try {
    if (is_late)
      current->saver().skip_reading_ahead(memory_.process(), has_small_state(offered_xml_));
    return current->saver().catch_up(deadline);
  } catch (const Error& error) {
    throw explain(*current, error);
  }
}

std::optional<Time> Outgoing::stopped_since() {
  if (!is_approaching_) return std::nullopt;
  return attempt()->saver().stopped_since();
}

void Outgoing::pause() {
  throttle_.set(0);  // QEMU waits for each processor to stop
  const auto current = attempt();
  try {
    current->saver().wait_until_stopped();
  } catch (const Error& error) {
    throw explain(*current, error);
  }
  blocks_at_pause_ = records_->read_small_blocks();
  with_annex_.fill_annex(blocks_at_pause_);
}

// The devices were saved as the pause began, and a TPM finishes its command as part of that. Any
// other change since then is a device's that has gone on, and does not fit the saved state.
SmallBlocks Outgoing::read_saved_blocks() {
  if (records_->devices() != offered_devices_)
    throw Error(Error::kConflict, "a device was unplugged during its move");
  SmallBlocks blocks = records_->read_small_blocks();
  for (const std::string& name : differing_blocks(std::exchange(blocks_at_pause_, {}), blocks)) {
    if (name.ends_with("tpm-crb-cmd")) continue;
    throw Error(Error::kFailed, "its RAM block \"{}\" changed while it was paused", name);
  }
  return blocks;
}

std::string Outgoing::save_device_state() {
  const auto current = attempt();
  StateSaver::State saved;
  try {
    saved = current->finish();
  } catch (const Error& error) {
    obstacles_.note_if_lasting(error);
    throw;
  }
  const bool was_running = current->check();
  current->end_watch();
  stopped_at_ = current->last_stop();
  // Perform has returned, so libvirt no longer undoes a suspend by itself, and none is owed.
  if (!was_running || !hold_.was_running()) hold_.begin(was_running);
  // The stream of a nearly empty guest can be over before its socket has been narrowed.
  if (!saved.was_held && has_channels(offered_xml_)) {
    throw Error(Error::kFailed, "QEMU had gone on from its save before the memory was sent");
  }
  proto::DomainState state;
  std::vector<size_t> page_offsets;
  state.set_stream(current->saver().stream_with(read_saved_blocks(), page_offsets));
  has_full_channel_ = would_empty_a_channel(offered_xml_, state.stream());
  pages_in_state_ = with_annex_.refer_to_annex(state, page_offsets);
  state.set_cookie(std::move(saved.cookie));
  state.mutable_linked_images()->Add(linked_images_.begin(), linked_images_.end());
  state.set_was_running(was_running);
  if (!state.was_running()) state.set_variables(variables::read(offered_xml_));
  if (auto copy = variables::copy_of(offered_xml_); copy.content() != offered_variables_)
    *state.mutable_newer_variables() = std::move(copy);
  return state.SerializeAsString();
}

// Before the handover, so that there is no moment in which this copy could run beside another.
void Outgoing::close_latch() {
  std::unique_lock lock(mutex_);
  if (!attempt_) throw Error(Error::kFailed, "the domain's migration has been cancelled");
  is_latch_in_doubt_ = true;
  const std::string refusal = latch_.close(hold_.was_running(), &attempt_->job());
  is_latch_in_doubt_ = false;
  if (refusal.empty()) {
    attempt_->job().outlast_daemon(memory_.process());
    read_only_.add();
    lock.unlock();
    return on_saved();
  }
  throw obstacles_.note("its QEMU cannot be kept from resuming, so it might run on two hosts: " +
                        refusal);
}

// Under `mutex_`.
void Outgoing::open_latch() {
  SourceJob* job = attempt_ ? &attempt_->job() : nullptr;
  if (is_latch_in_doubt_) latch_.open_in_doubt(job);
  is_latch_in_doubt_ = false;
  if (hold_.exists()) latch_.open(job);
}

// The job ends with its connection, since Confirm would resume the domain.
void Outgoing::abandon() {
  const std::lock_guard lock(mutex_);
  read_only_.remove();
  open_latch();
  slices_.reset();
  if (const std::shared_ptr<Attempt> last = std::exchange(attempt_, nullptr)) {
    last->end_watch();
    last->saver().interrupt();
  }
}

void Outgoing::cancel() {
  on_cancel();
  const std::lock_guard lock(mutex_);
  read_only_.remove();
  open_latch();
  if (!attempt_) return;
  if (!hold_.exists() && (stalls_.were_found() || !answer_soon(stalls_))) {
    // QEMU 7.2 waits for its disks with its main lock whenever a migration ends, as in a stop.
    stalls_.run_after(
        [last = attempt_, hold = hold_, images = images_] { end_attempt(*last, hold, images); });
  } else {
    end_attempt(*attempt_, hold_, images_);
  }
  if (attempt_->has_stopped_early() || attempt_->saver().could_not_wait()) starts_late_ = true;
  attempt_.reset();
  slices_.reset();
  is_approaching_ = false;
}

void Outgoing::confirm(bool undefine) {
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Attempt> last = std::exchange(attempt_, nullptr);
  if (last) last->end_watch();
  if (last) last->saver().interrupt();
  try {
    if (last && last->saver().has_performed()) return last->job().stop_domain(undefine);
    // Commands may be waiting for the job, so there must be no moment without one.
    if (!last && JobAnchor::exists(uuid_))
      return SourceJob(uri_, uuid_, SourceJob::For::kInheriting).stop_domain(undefine);
  } catch (const Error& error) {
    // libvirtd has restarted.
    spdlog::warn("{}; beginning another job: uuid={}", error.what(), uuid_);
  }
  SourceJob(uri_, uuid_, SourceJob::For::kKeeping).stop_domain(undefine);
}

}  // namespace gangway::libvirt
