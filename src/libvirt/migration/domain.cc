#include "libvirt/migration/domain.h"

#include <spdlog/spdlog.h>

#include <fstream>

#include "guest/guessed_resume.h"
#include "libvirt/checks/obstacles.h"
#include "libvirt/connection/status.h"
#include "libvirt/migration/notes.h"
#include "libvirt/migration/quiet_stop.h"
#include "libvirt/migration/resuming.h"
#include "libvirt/migration/spare_mark.h"
#include "libvirt/qemu/first_run.h"
#include "libvirt/qemu/inactive_disks.h"
#include "libvirt/qemu/kvm_clock.h"
#include "libvirt/qemu/ram_blocks.h"
#include "libvirt/storage/kept_state.h"

namespace gangway::libvirt {
namespace {

constexpr char kImageIsReplaced[] = "one of its images has been replaced or deleted";

constexpr Duration kUntilUnlocked = std::chrono::years(1);
constexpr Duration kLongerThanAHandover = 1s;  // so that an ordinary move asks libvirt nothing more

}  // namespace

Domain::Domain(const guest::Settings& settings, const proto::GuestDefinition& definition,
               const Path& directory, const guest::Process& process)
    : connection_(Connection::shared(settings.libvirt_uri)),
      uri_(settings.libvirt_uri),
      domain_(definition.libvirt()),
      uuid_(domain_.uuid()),
      directory_(directory),
      notes_(notes_of(directory)),
      latch_(settings.libvirt_uri, uuid_, process, notes_),
      owners_at_source_(notes_ / kOwnersAtSource),
      memory_(process, find_large_blocks(process), settings.track_writes),
      images_(notes_, domain_, process),
      outgoing_(settings.libvirt_uri, domain_, memory_, with_annex_, directory, images_),
      idle_job_(settings.libvirt_uri, uuid_, domain_.name(), process) {
  outgoing_.on_saved = [this] {
    idle_job_.keep(now() + kLongerThanAHandover);
    mark_as_spare(uuid_, owners_at_source_.paths());
  };
  outgoing_.on_cancel = [this] {
    idle_job_.release();
    remove_spare_mark(uuid_);
  };
}

void Domain::begin_arrival(std::unique_ptr<Incoming> incoming) {
  incoming->take_up(memory_.process(), with_annex_, images_);
  incoming_ = std::move(incoming);
}

void Domain::take_over() {
  SaveFifo::release_left(domain_.name());
  if (is_held() && hold_.is_quiet_stop()) try_to_end_quiet_stop();
  if (is_held()) {
    owners_at_source_.lock(kUntilUnlocked);
    idle_job_.keep(now());
  } else {
    outgoing_.remove_read_only_mounts();  // the storage may have hung when it resumed
    images_.settle();
  }
}

guest::Arrival& Domain::arrival() {
  if (!incoming_) throw Error(Error::kConflict, "the domain is not arriving");
  return *incoming_;
}

void Domain::resume() {
  allow_resume();
  outgoing_.remove_read_only_mounts();
  if (is_held() && !images_.put_back()) hold_.begin(/*was_running=*/false);
  outgoing_.cancel();
  if (!is_held()) return;
  owners_at_source_.unlock();
  if (hold_.was_running()) end_own_stop();
  if (!hold_.was_running() && images_.put_back()) try_to_activate_disks();
  settle_images();
  if (outgoing_.has_begun() && !hold_.is_quiet_stop()) try_to_announce();
  hold_.end();
}

// libvirt calls an arrival's pause a user's. A guest that nobody has suspended must not stay
// paused, so one whose stopper is unknown is resumed too, and an event says so.
void Domain::end_own_stop() {
  change("resuming a domain", [hold = hold_, is_source = outgoing_.has_begun(),
                               note = guest::guessed_resume_note(directory_)](const auto& domain) {
    const Stopper stopper = is_source ? find_stopper(domain, hold) : Stopper::kGangway;
    if (stopper == Stopper::kUnknown) std::ofstream{note};
    if (stopper == Stopper::kGangway || stopper == Stopper::kUnknown) resume_if_paused(domain);
  });
}

// A destination's QEMU announces the guest's addresses as soon as it has loaded the state.
void Domain::try_to_announce() {
  try {
    change("announcing a domain's addresses", announce);
  } catch (const Error& error) {
    spdlog::warn("{}: uuid={}", error.what(), uuid_);
  }
}

// No other host can have been given the guest, so this need not wait for the store.
void Domain::try_to_end_quiet_stop() {
  try {
    resume();
  } catch (const Error& error) {
    spdlog::warn("ending a quiet stop: {}: uuid={}", error.what(), uuid_);
  }
}

// An image may have been replaced just before QEMU opened it, or while no daemon was running.
void Domain::settle_images() {
  if (images_.settle(/*is_guest_here=*/true)) return;
  hold_.begin(/*was_running=*/false);
  change("pausing a domain that has another's image",
         [](const DomainHandle& domain) { check(virDomainSuspend(domain.get())); });
}

std::string Domain::finish_arrival() {
  try {
    if (!images_.put_back()) throw Error(Error::kConflict, "{}", kImageIsReplaced);
    incoming_->finish();
  } catch (const Error& error) {
    memory_.process().kill();  // or a libvirtd that is only slow would let others resume it
    arrival_.write_never_ran();
    return error.what();
  }
  return "";
}

std::string Domain::resume_arrival() {
  if (!is_alive()) return "its QEMU has died";
  if (!images_.put_back()) return kImageIsReplaced;
  allow_resume();
  if (is_held() && hold_.was_running()) {
    idle_job_.release();
    latch_.open();
    const FirstRun first_run(memory_.process());
    std::string refusal = connection_.call(
        "resuming a domain", uuid_,
        [uuid = uuid_](virConnectPtr to) { return resume_or_tell_why_not(get_domain(to, uuid)); });
    if (!refusal.empty()) return refusal;
    resumed_at_ = first_run.seen_at().value_or(now());
    remove_spare_mark(uuid_);
    settle_images();
    hold_.end();
  }
  resume();
  if (incoming_) incoming_->note_resumed();
  arrival_.remove();
  return "";
}

guest::Vmm::Ran Domain::ran_since_arrival() {
  if (arrival_.never_ran()) return Ran::kNo;
  const std::optional<std::string> loaded = arrival_.clock();
  if (!loaded) return Ran::kUnknown;
  const auto ask = [&](auto question) {
    return connection_.call("asking whether a domain has run", uuid_,
                            [uuid = uuid_, question](virConnectPtr to) {
                              return question(get_domain(to, uuid).get());
                            });
  };
  if (ask(uses_kvm) && !keep_loaded_clock(memory_.process(), QemuRecords(memory_)))
    return ask(kvm_has_run) ? Ran::kYes : Ran::kUnknown;
  DeviceSave save(std::make_shared<SourceJob>(uri_, uuid_, SourceJob::For::kInheriting),
                  memory_.process(), domain_.name());
  const std::string devices = save.copy(guest::max_device_state_bytes(memory_.pages() * kPageSize));
  // If others have just resumed the guest, QEMU has stopped it for the save, and resumed it.
  if (ask(state_of).state == VIR_DOMAIN_RUNNING) {
    idle_job_.release();
    change("renewing a domain's leases", renew_leases);
  }
  return clock_in(devices) == *loaded ? Ran::kNo : Ran::kYes;
}

bool Domain::forbid_resume() {
  const auto is_paused = [uuid = uuid_](virConnectPtr to) {
    return state_of(get_domain(to, uuid).get()).state == VIR_DOMAIN_PAUSED;
  };
  if (!latch_.close(/*was_running=*/true).empty() ||
      !connection_.call("asking for a domain's state", uuid_, is_paused) ||
      ran_since_arrival() == Ran::kYes) {
    return false;
  }
  arrival_.write_never_ran();
  return true;
}

// Before the latch of forbid_resume() is opened.
void Domain::allow_resume() {
  if (arrival_.never_ran() && ResumeLatch::find(memory_.process())) arrival_.write_resumable();
}

void Domain::stay_suspended() {
  if (is_held()) hold_.begin(/*was_running=*/false);
}

void Domain::leave_to_administrator() {
  allow_resume();
  idle_job_.release();
  outgoing_.abandon();
  remove_spare_mark(uuid_);
  has_tried_latch_ = false;
}

// The domain is whole without this, so it must not hold up the move.
void Domain::try_to_activate_disks() {
  try {
    change("activating a suspended domain's disks", activate_disks);
  } catch (const Error& error) {
    spdlog::warn("{}; resume it before you resize or save it: uuid={}", error.what(), uuid_);
  }
}

void Domain::keep_paused() {
  owners_at_source_.lock(kUntilUnlocked);
  change("pausing a domain", [hold = hold_](const DomainHandle& domain) {
    if (state_of(domain.get()).state != VIR_DOMAIN_RUNNING) return;
    if (hold.exists()) hold.begin_plain_stop();
    check(virDomainSuspend(domain.get()));
  });
  idle_job_.keep(now());
  // It may have been opened while the store had no record.
  if (!is_held() || ResumeLatch::find(memory_.process()) || std::exchange(has_tried_latch_, true))
    return;
  if (const std::string refusal = latch_.close(hold_.was_running()); !refusal.empty())
    spdlog::warn("{}; only this daemon keeps its copy paused: uuid={}", refusal, uuid_);
}

std::string Domain::why_unmovable() {
  const auto ask_state = [&] {
    return connection_.call("asking for a domain's state", uuid_, [uuid = uuid_](virConnectPtr to) {
      return state_of(get_domain(to, uuid).get());
    });
  };
  const DomainState found = ask_state();
  const int state = found.state;
  // It would arrive as if its user had suspended it, and no alert would tell of it any more.
  if (state == VIR_DOMAIN_PAUSED && found.reason == VIR_DOMAIN_PAUSED_IOERROR)
    return "an error of its disk has paused it; mend that, and `virsh resume` it";
  std::string reason = why_state_is_unmovable(state, connection_, uuid_);
  // QEMU also gives up its disks for the last moments of `virsh migrate` or `virsh save`.
  if (!reason.empty() && state == VIR_DOMAIN_PAUSED &&
      (has_lasting_job(domain_.name()) || ask_state().state != state)) {
    throw Error(Error::kConflict, "it is paused for another job of libvirt's, such as a migration");
  }
  if (reason.empty()) reason = outgoing_.obstacles().recent();
  if (reason.empty()) reason = outgoing_.obstacle_of_disks();
  return reason;
}

std::string Domain::foresee_refusal() {
  std::string reason = why_unmovable();
  if (!reason.empty()) return reason;
  const std::string xml =
      connection_.call("reading a domain's XML", uuid_,
                       [uuid = uuid_](virConnectPtr to) { return xml_of(get_domain(to, uuid)); });
  reason = why_channel_is_stuck(xml, memory_.process());
  return reason.empty() ? outgoing_.why_libvirt_refuses() : reason;
}

bool Domain::has_other_memory() {
  const std::vector<guest::Block> blocks = guest::find_ram_blocks(memory_.process());
  return large_blocks_of(memory_.process(), blocks) != memory_.blocks() ||
         count_small_pages(blocks) > with_annex_.annex_pages();
}

// A domain that is held or arriving shares its disks with an instance on another host. A plain
// destroy would take them away from that, since libvirt restores their owners and labels.
void Domain::destroy() {
  if (is_held() && outgoing_.has_begun() && is_alive()) keep_tpm_of_spare(domain_.name());
  images_.settle();
  if (is_held() && owners_at_source_.has_files()) return end_copy_that_owns_disks();
  try {
    if (is_alive() && !(incoming_ && incoming_->cancel()) && is_held()) confirm();
  } catch (const Error& error) {
    if (is_alive()) spdlog::warn("{}; destroying it instead", error.what());
  }
  try {
    change("destroying a domain",
           [](const DomainHandle& domain) { check(virDomainDestroy(domain.get())); });
  } catch (const Error& error) {
    spdlog::warn("{}; ending its process instead", error.what());
  }
  memory_.process().kill();
  JobAnchor::end(uuid_);
  Incoming::remove_files(uri_, uuid_, notes_);
  if (!arrival_.never_ran()) std::filesystem::remove_all(notes_);
}

void Domain::confirm() {
  if (is_paused_without_job(domain_.name())) had_lost_job_ = true;
  if (!idle_job_.stop_domain(undefines_)) outgoing_.confirm(undefines_);
}

// It is never killed, since a libvirtd that is silent now would later take that for a crash. It is
// paused and does no harm, so this throws until libvirt has ended it.
void Domain::end_copy_that_owns_disks() {
  try {
    if (is_alive()) {
      owners_at_source_.unlock();  // Confirm leaves the owners on shared storage alone
      confirm();
    }
    owners_at_source_.lock(kUntilUnlocked);
  } catch (const Error& error) {
    owners_at_source_.lock(kUntilUnlocked);
    if (error.kind() == Error::kUnknown) throw;
    // An earlier Confirm may have ended it while this call waited.
    if (is_alive()) spdlog::warn("{}; destroying it instead", error.what());
    change("destroying a domain",
           [](const DomainHandle& domain) { check(virDomainDestroy(domain.get())); });
  }
  const bool is_active = connection_.call(
      "asking whether a domain has ended", uuid_, [uuid = uuid_](virConnectPtr to) {
        const DomainHandle domain = find_domain(to, uuid);
        return domain && check(virDomainIsActive(domain.get())) != 0;
      });
  if (is_active && (is_alive() || !has_process(domain_)))
    throw Error(Error::kUnknown, "libvirt has not yet ended its copy here");
  memory_.process().kill();
  JobAnchor::end(uuid_);
  outgoing_.remove_read_only_mounts();
  owners_at_source_.lock(0s);  // to put them back, if this libvirt heeds no lock
  std::filesystem::remove_all(notes_);
}

void Domain::change(std::string_view doing, const std::function<void(const DomainHandle&)>& work) {
  if (!is_alive()) return;
  connection_.call(doing, uuid_,
                   [work, uuid = uuid_, process = memory_.process()](virConnectPtr to) {
                     const DomainHandle domain = find_domain(to, uuid);
                     if (process.is_alive() && domain) work(domain);
                   });
}

}  // namespace gangway::libvirt
