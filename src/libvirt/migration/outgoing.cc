#include "libvirt/migration/outgoing.h"
#include "libvirt/checks/own_bases.h"

#include <spdlog/spdlog.h>

#include "libvirt/checks/obstacles.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/inventory/description.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/migration/notes.h"
#include "libvirt/migration/offered_xml.h"
#include "libvirt/migration/old_labels.h"
#include "libvirt/migration/port_data.h"
#include "libvirt/migration/quiet_stop.h"
#include "libvirt/migration/variables.h"
#include "libvirt/qemu/channels.h"
#include "libvirt/qemu/display.h"
#include "libvirt/qemu/kvm_clock.h"
#include "libvirt/storage/owners.h"
#include "libvirt/storage/servers.h"
#include "proto/domain_move.pb.h"

namespace gangway::libvirt {
namespace {

constexpr char kHasBegun[] = "has-begun-to-leave";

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

}  // namespace

Outgoing::Outgoing(std::string uri, const proto::LibvirtDomain& domain,
                   const guest::ProcessMemory& memory, DomainMemory& with_annex,
                   const Path& directory, const ImageLinks& images)
    : uri_(std::move(uri)),
      uuid_(domain.uuid()),
      name_(domain.name()),
      memory_(memory),
      with_annex_(with_annex),
      notes_(notes_of(directory)),
      images_(images),
      throttle_(memory.process()) {}

Outgoing::LargeState Outgoing::estimate_large_state() const {
  return measure_displays(memory_.process());
}

std::string Outgoing::obstacle_of_disks() const { return disks_.obstacle(); }

std::shared_ptr<disks::WriteTracker> Outgoing::track_disk(const File& file, const Path& path) {
  auto disk = std::make_shared<TrackedDisk>(uri_, uuid_, memory_.process(), file, path);
  tracked_[path] = disk;
  return disk;
}

std::string Outgoing::begin() {
  cancel();
  // Its pause would be taken for a user's, and the guest would never run again.
  if (hold_.exists()) throw Error(Error::kConflict, "it is still paused after an earlier move");
  auto turn = jobs_.take_turn();
  std::shared_ptr<SourceJob> job;
  try {
    job = jobs_.begin<SourceJob>();
  } catch (const Error& error) {
    obstacles_.note_if_lasting(error);
    throw;
  }
  const std::string xml = job->xml(), cookie = job->cookie();
  const bool could_lose_clock = job->save_could_lose_clock();
  jobs_.drop(std::move(job));
  turn.unlock();
  if (const std::string reason = why_move_must_wait(name_); !reason.empty())
    throw Error(Error::kConflict, "{}", reason);
  records_ = std::make_unique<QemuRecords>(memory_);
  if (could_lose_clock && !keep_loaded_clock(memory_.process(), *records_)) {
    throw obstacles_.note(
        "it is suspended and has not run on this host, so QEMU would set its clock back; `virsh "
        "resume` it for a moment");
  }
  offered_devices_ = records_->devices();
  check_devices_are_saved();
  with_annex_.fill_annex(records_->read_small_blocks());
  check_no_obstacle(name_);
  check_servers(xml);
  replace_unsynced_file(notes_ / kHasBegun, "");
  offered_xml_ = hardware_of(xml);
  machine_ = pugi::xpath_query("domain/os/type/@machine").evaluate_string(parse_xml(xml));
  proto::DomainOffer offer;
  std::erase_if(tracked_, [](const auto& each) { return each.second.expired(); });
  std::vector<Path> copied;
  copied.reserve(tracked_.size());
  for (const auto& each : tracked_) copied.push_back(each.first);
  offer.set_live_xml(
      without_old_labels(uri_, uuid_, OwnerLock::note_at_source(uri_, uuid_, notes_, copied)));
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

void Outgoing::check_devices_are_saved() {
  const std::string device = records_->find_unsaved_device();
  if (device.empty()) return;
  throw obstacles_.note(fmt::format(
      "its device \"{}\" sends its state while the guest runs; use `virsh migrate`", device));
}

void Outgoing::accept(std::string_view answer) {
  proto::DomainAnswer parsed;
  if (!parsed.ParseFromArray(answer.data(), answer.size())) {
    throw Error(Error::kCorrupt, "the destination's answer is garbled");
  }
  disks_.check_copies(parsed);
}

std::optional<Duration> Outgoing::quiet_stop() {
  stalls_.check();
  end_attempt();
  const auto turn = jobs_.take_turn();
  const ShortSlices slices(memory_.process().pid());
  std::optional<Duration> stop;
  jobs_.unless_others_have_one([&] { stop = stop_quietly(uri_, uuid_, hold_); });
  return stop;
}

bool Outgoing::has_begun() const { return std::filesystem::exists(notes_ / kHasBegun); }

void Outgoing::get_ready() {
  if (!begin_attempt()) attempt()->check();
}

bool Outgoing::begin_attempt() {
  const auto turn = jobs_.take_turn();
  std::unique_lock lock(mutex_);
  if (attempt_) return false;
  auto begun = jobs_.begin<Attempt>(name_, memory_.process(), images_, notes_);
  const std::string xml = begun->job().xml();
  try {
    const std::string reason = hardware_of(xml) != offered_xml_
                                   ? "the domain was changed during its move"
                                   : why_move_must_wait(name_);
    if (!reason.empty()) throw Error(Error::kConflict, "{}", reason);
    begun->check_before_start();
    check_no_obstacle(name_);
    const std::vector<OpenDisk> open = disks_.check_as_opened();
    for (const auto& each : tracked_) {
      if (const auto disk = each.second.lock()) disk->require_among(open);
    }
    linked_images_ = images_.keep(open, link_tag_);
  } catch (const Error&) {
    jobs_.drop(std::move(begun));
    throw;
  }
  begun->start();
  attempt_ = begun;
  lock.unlock();
  if (const std::string reason = why_blocks_are_unmovable(memory_); !reason.empty())
    throw Error(Error::kConflict, "{}", reason);
  finish_cookie_ = cookie_with_port_data(name_, begun->job().cookie());
  return true;
}

std::shared_ptr<Attempt> Outgoing::attempt() {
  const std::lock_guard lock(mutex_);
  if (!attempt_) throw Error(Error::kFailed, "the domain's migration has been cancelled");
  return attempt_;
}

std::optional<Time> Outgoing::approach_pause() {
  if (!stalls_.check_briefly()) return std::nullopt;
  const auto current = attempt();
  // QEMU opens its images again by their paths as it gives them up. It is better not to come that
  // far with one that has been replaced.
  disks_.check_unchanged();
  if (const std::lock_guard lock(mutex_); attempt_) slices_.emplace(memory_.process().pid());
  current->check();
  throttle_.set(0);  // QEMU waits for each processor to stop
  const Time asked_at = now();
  current->stop();
  return asked_at;
}

void Outgoing::pause() {
  try {
    attempt()->hold_qemu();
  } catch (const Error& error) {
    obstacles_.note_if_lasting(error);
    throw;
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

// No QEMU compares the memory that has been moved with its own list, so this does.
LargeBlocks Outgoing::list_moved_blocks() const {
  LargeBlocks blocks = records_->list_large_blocks();
  uint64_t bytes = 0;
  for (const auto& block : blocks) bytes += block.second;
  if (bytes != memory_.pages() * kPageSize) {
    throw Error(Error::kConflict, "its large RAM blocks have {} bytes, but {} have been moved",
                bytes, memory_.pages() * kPageSize);
  }
  return blocks;
}

std::string Outgoing::save_device_state() {
  const auto current = attempt();
  std::string devices = current->finish(guest::max_device_state_bytes(memory_.pages() * kPageSize));
  stopped_at_ = current->last_stop();
  has_full_channel_ = would_empty_a_channel(offered_xml_, devices);
  proto::DomainState state;
  state.set_devices(std::move(devices));
  state.set_machine(machine_);
  pages_in_state_ = with_annex_.add_small_blocks(read_saved_blocks(), state);
  const LargeBlocks large = list_moved_blocks();
  state.mutable_large_blocks()->insert(large.begin(), large.end());
  state.set_cookie(finish_cookie_);
  state.mutable_linked_images()->Add(linked_images_.begin(), linked_images_.end());
  state.set_was_running(hold_.was_running());
  if (!state.was_running()) state.set_variables(variables::read(offered_xml_));
  if (auto copy = variables::copy_of(offered_xml_); copy.content() != offered_variables_)
    *state.mutable_newer_variables() = std::move(copy);
  return state.SerializeAsString();
}

// Before the handover, so that there is no moment in which this copy could run beside another.
// The destination loads the devices meanwhile, for which it needs no disk.
void Outgoing::close_latch() {
  attempt()->give_up_disks();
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
  if (const std::shared_ptr<Attempt> last = std::exchange(attempt_, nullptr)) last->abandon();
}

void Outgoing::cancel() { end_attempt(); }

void Outgoing::end_attempt() {
  on_cancel();
  const std::lock_guard lock(mutex_);
  read_only_.remove();
  open_latch();
  if (!attempt_) return;
  const bool stays_paused = attempt_->cancel();
  if (stays_paused && hold_.exists()) hold_.begin(/*was_running=*/false);
  if (!hold_.exists()) images_.settle();  // or else whoever ends the hold does
  attempt_.reset();
  slices_.reset();
}

void Outgoing::confirm(bool undefine) {
  if (!tracked_.empty()) note_former_disks(uuid_, memory_.process(), disks_.offered());
  const std::lock_guard lock(mutex_);
  const std::shared_ptr<Attempt> last = std::exchange(attempt_, nullptr);
  try {
    if (last) last->abandon();
    if (last) return last->job().stop_domain(undefine);
    // Commands may be waiting for the job, so there must be no moment without one.
    if (JobAnchor::exists(uuid_))
      return SourceJob(uri_, uuid_, SourceJob::For::kInheriting).stop_domain(undefine);
  } catch (const Error& error) {
    // libvirtd has restarted.
    spdlog::warn("{}; beginning another job: uuid={}", error.what(), uuid_);
  }
  SourceJob(uri_, uuid_, SourceJob::For::kKeeping).stop_domain(undefine);
}

}  // namespace gangway::libvirt
