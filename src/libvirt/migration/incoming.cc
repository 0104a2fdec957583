#include "libvirt/migration/incoming.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>

#include "base/guarded_file.h"
#include "libvirt/checks/foreign_xml.h"
#include "libvirt/checks/labelled_files.h"
#include "libvirt/checks/left_state.h"
#include "libvirt/checks/neighbours.h"
#include "libvirt/checks/refusals.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/migration/autostart.h"
#include "libvirt/migration/dead_entry.h"
#include "libvirt/migration/notes.h"
#include "libvirt/migration/spare_mark.h"
#include "libvirt/migration/variables.h"
#include "libvirt/storage/content.h"
#include "libvirt/storage/detached.h"
#include "libvirt/storage/owner_watch.h"
#include "libvirt/storage/owners.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/tpm_version.h"
#include "proto/domain_move.pb.h"

namespace gangway::libvirt {
namespace {

constexpr char kPreparing[] = "preparing";
constexpr char kNewNvram[] = "new-nvram";  // holds its path

template <typename Message>
Message parse(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) {
    throw Error(Error::kCorrupt, "the source sent a garbled {}", message.GetTypeName());
  }
  return message;
}

Allowed allowed_to_sender(const guest::Settings& settings, const proto::LibvirtDomain& domain) {
  return Allowed(settings.allow,
                 Author{domain.sender(), {domain.seen().begin(), domain.seen().end()}});
}

void throw_if_refused(const std::string& uuid) {
  if (const std::string reason = why_refused_lately(mark_of(uuid)); !reason.empty())
    throw Error(Error::kNoRoom, "the destination {}", reason);
}

// Returns the files that the source's QEMU uses too. It throws if this host would take them away.
std::vector<Path> find_shared_files(const guest::Settings& settings,
                                    const proto::LibvirtDomain& domain, const std::string& checked,
                                    const proto::DomainOffer& offer) {
  const auto work = [checked, live_xml = offer.live_xml()](virConnectPtr to) {
    const pugi::xml_document xml = parse_xml(checked);
    const pugi::xml_document live = parse_foreign_xml(live_xml.empty() ? checked : live_xml);
    const std::string reason =
        why_user_differs(to, user_of_files(to, live.child("domain"), xml.child("domain")));
    if (!reason.empty()) throw Error(Error::kNoRoom, "the destination {}", reason);
    return paths_at_risk(to, xml.child("domain"));
  };
  return Connection::shared(settings.libvirt_uri)
      .call("looking at its disks' owners", domain.uuid(), work);
}

// For the time of Prepare. It throws if libvirt is sure to fail as it sets the owners.
std::shared_ptr<OwnerWatch> guard_owners(const std::string& uri, const std::string& uuid,
                                         const std::string& checked, const Allowed& allowed) {
  const auto work = [checked, allowed](virConnectPtr to) {
    const pugi::xml_document xml = parse_xml(checked);
    for (const std::string& need : label_needs_of(to, xml.child("domain"))) {
      if (const std::string reason = why_label_fails(to, need, allowed); !reason.empty())
        throw Error(Error::kNoRoom, "the destination {}", reason);
    }
    return std::make_shared<OwnerWatch>(paths_at_risk_in_start(to, xml.child("domain")));
  };
  return Connection::shared(uri).call("looking at its files' owners", uuid, work);
}

std::shared_ptr<void> keep_digests(const std::string& uri, const std::string& uuid,
                                   const std::string& checked) {
  const auto work = [checked](virConnectPtr to) {
    std::vector<Path> paths;
    for (const std::string& access : path_accesses_of(to, parse_xml(checked).child("domain"))) {
      if (access.starts_with("read ")) paths.emplace_back(access.substr(access.find(' ') + 1));
    }
    return expect_labelling(paths);
  };
  return Connection::shared(uri).call("looking at its images", uuid, work);
}

std::unique_ptr<DestinationJob> prepare(const guest::Settings& settings,
                                        const proto::LibvirtDomain& domain, const Path& notes,
                                        const proto::DomainOffer& offer,
                                        std::shared_ptr<void>& labelling) {
  throw_if_refused(domain.uuid());
  const Allowed allowed = allowed_to_sender(settings, domain);
  const std::string checked =
      Connection::shared(settings.libvirt_uri)
          .call("checking its definition", domain.uuid(),
                [offer, uuid = domain.uuid(), allowed](virConnectPtr to) {
                  const std::string xml = with_chains(offer.xml(), offer.live_xml());
                  check_chains_end(to, parse_xml(xml).child("domain"));
                  const std::string allowed_xml = checked_xml(to, xml, uuid, allowed);
                  if (!offer.tpm().empty() &&
                      offer.tpm() == identity_of_tpm(parse_xml(allowed_xml).child("domain"))) {
                    throw Error(Error::kNoRoom, "{}", kSharedTpm);
                  }
                  return with_lasting_tpm(allowed_xml);
                });
  const pugi::xml_document xml = parse_xml(checked);
  const pugi::xml_node offered = xml.child("domain");
  if (pugi::xpath_query("name").evaluate_string(offered) != domain.name()) {
    throw Error(Error::kConflict, "the source offered another domain than {}", domain.name());
  }
  Connection::shared(settings.libvirt_uri)
      .call("looking for what others have left", domain.uuid(),
            [checked, allowed](virConnectPtr to) {
              set_left_state_aside(to, parse_xml(checked).first_child(), allowed);
            });
  const Path nvram = pugi::xpath_query("os/nvram").evaluate_string(offered);
  if (nvram.is_absolute() && !std::filesystem::exists(nvram)) {
    replace_unsynced_file(notes / kNewNvram, nvram.native());
  }
  const std::vector<Path> shared_files = find_shared_files(settings, domain, checked, offer);
  const auto watch = guard_owners(settings.libvirt_uri, domain.uuid(), checked, allowed);
  labelling = keep_digests(settings.libvirt_uri, domain.uuid(), checked);
  variables::expect(notes, checked, allowed);
  if (offer.autostart()) {
    Connection::shared(settings.libvirt_uri)
        .call("setting its autostart", domain.uuid(),
              [checked](virConnectPtr to) { define_placeholder(to, checked); });
  }
  ArrivalNote(notes).write_never_ran();
  replace_unsynced_file(notes / kPreparing, "");
  mark_as_spare(domain.uuid(), shared_files, watch->noted());
  try {
    auto job = std::make_unique<DestinationJob>(settings.libvirt_uri, domain.uuid(), domain.name(),
                                                checked, checked_cookie(offer.cookie()));
    std::filesystem::remove(notes / kPreparing);
    return job;
  } catch (const Error& error) {
    if (error.kind() != Error::kUnknown && !read_status(domain.name()).first_child())
      remove_spare_mark(domain.uuid());
    if (note_refusal(mark_of(domain.uuid()), error))
      throw Error(Error::kNoRoom, "{}", error.what());
    if (error.kind() != Error::kUnknown ||
        !Incoming::end_unprepared(settings.libvirt_uri, domain.uuid(), notes))
      throw;
    throw Error(Error::kNoRoom,  // so that another host is tried
                "its QEMU did not finish starting on {}, which may not reach its storage",
                settings.host);
  }
}

// A domain that others start or restore is paused for the same reasons as a copy that arrives, but
// has another job, or none. libvirt writes the status as soon as there is a QEMU.
bool may_be_in_prepare(const std::string& name) {
  return !read_status(name).first_child() || awaits_finish(name);
}

}  // namespace

Incoming::Incoming(const guest::Settings& settings, const proto::LibvirtDomain& domain,
                   const Path& notes, std::string_view offer)
    : uri_(settings.libvirt_uri),
      uuid_(domain.uuid()),
      name_(domain.name()),
      notes_(notes),
      offer_(parse<proto::DomainOffer>(offer)),
      allowed_(allowed_to_sender(settings, domain)),
      job_(prepare(settings, domain, notes, offer_, labelling_)) {}

void Incoming::take_up(const guest::Process& qemu, const DomainMemory& memory,
                       const ImageLinks& images) {
  const std::shared_ptr<void> labelling = std::move(labelling_);
  memory_ = &memory;
  images_ = &images;
  qemu_ = qemu;
  slices_.emplace(qemu.pid());
  job_->prepare_anchor(qemu);
  proto::DomainAnswer answer;
  try {
    recorder_ = ArrivalNote(notes_).record_events(uri_, uuid_, qemu);
    records_ = std::make_unique<QemuRecords>(memory.large_blocks());
    disks_.emplace(uri_, uuid_, qemu, offer_, allowed_);
    disks_->add_to(answer);
    variables::write_copy(notes_, offer_.variables());
    if (!offer_.tpm().empty()) tpm_ = state_of_tpm(parse_xml(offer_.xml()).child("domain"));
    images.note(disks_->open(), offer_.link_tag());
  } catch (const Error&) {
    cancel();
    throw;
  }
  answer_ = answer.SerializeAsString();
}

// QEMU drops this host's cache of each image as it takes the image over, which is in the pause. For
// a base image that other guests here have read, that has taken 100 ms.
void Incoming::expect_pause() {
  if (std::exchange(expects_pause_, true) || !disks_ || disks_->open().empty()) return;
  run_detached([disks = disks_->open()] {
    for (const OpenDisk& disk : disks) {
      const File file(::open(disk.descriptor.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
      if (file) ::posix_fadvise(file.descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    }
  });
}

void Incoming::load_device_state(std::string_view state) {
  auto parsed = parse<proto::DomainState>(state);
  std::string cookie = checked_cookie(parsed.cookie());
  // QEMU does not touch the disks as it loads.
  auto are_same_disks = run_detached([disks = disks_] {
    if (disks) disks->check_unchanged();
  });
  std::unique_lock lock(mutex_);
  const std::shared_ptr<DestinationJob> job = job_;
  lock.unlock();
  if (!job || !qemu_ || std::exchange(finish_cookie_, std::move(cookie)))
    throw Error(Error::kConflict, "this instance no longer waits for its device state");
  if (!parsed.was_running()) variables::receive(notes_, parsed.variables());
  variables::write_copy(notes_, parsed.newer_variables());
  Hold(notes_).begin(parsed.was_running());
  watch_loading(mark_of(uuid_), name_);
  const SmallBlocks sent = memory_->small_blocks_of(parsed);
  std::string stream =
      make_stream(parsed.machine(), {parsed.large_blocks().begin(), parsed.large_blocks().end()},
                  sent, parsed.devices(), records_->write_small_blocks(sent));
  ArrivalNote(notes_).write_clock(clock_in(parsed.devices()));
  variables::receive_if_lacking(notes_, offer_, sent);
  const std::string blank_tpm = tpm_.empty() ? "" : version_of_tpm(tpm_);
  try {
    job->load(std::move(stream), *qemu_);
  } catch (const Error&) {
    throw_if_refused(uuid_);
    throw;
  }
  throw_if_refused(uuid_);
  are_same_disks.get();
  images_->check_seen({parsed.linked_images().begin(), parsed.linked_images().end()});
  if (const auto wrong = differing_blocks(sent, records_->read_small_blocks()); !wrong.empty())
    throw Error(Error::kCorrupt, "its RAM block \"{}\" differs from the source's", wrong.front());
  if (tpm_.empty()) return;
  // swtpm stores the state that it is given, but tells nobody if that fails.
  if (const std::string loaded = version_of_tpm(tpm_); loaded.empty() || loaded == blank_tpm) {
    throw Error(Error::kNoRoom,
                "the destination could not store its TPM's state in {}; that disk may be full",
                tpm_.string());
  }
  sync_tree(tpm_);  // from the handover on, this host keeps the domain
}

void Incoming::finish() {
  variables::install(notes_);  // after Finish others could resume it, and it would write newer ones
  const auto job = take_job();
  if (!job || !qemu_ || !finish_cookie_)
    throw Error(Error::kConflict, "it has not loaded its state");
  // Once the note has changed, only the recorder can show that the guest never ran. So libvirtd
  // must not keep the domain waiting then, and this daemon's death must not end it.
  job->get_ready_to_finish(*qemu_);
  ArrivalNote(notes_).keep_next_status(name_);
  ArrivalNote(notes_).write_resumable();
  try {
    job->finish(*finish_cookie_);
  } catch (const Error& error) {
    note_refusal(mark_of(uuid_), error);
    throw;
  }
  JobAnchor::end(uuid_);  // or the resume would take it for an earlier daemon's, and ask libvirtd
}

void Incoming::note_resumed() {
  slices_.reset();
  recorder_.reset();
}

bool Incoming::cancel() {
  const auto job = take_job();
  if (job) job->cancel();
  return job != nullptr;
}

bool Incoming::end_unprepared(const std::string& uri, const std::string& uuid, const Path& notes) {
  if (!std::filesystem::exists(notes / kPreparing)) return false;
  const auto work = [uuid](virConnectPtr to) {
    take(virConnectGetCapabilities(to));  // Prepare may be waiting for the same probe of QEMU
    const DomainHandle domain = find_domain(to, uuid);
    if (!domain) return false;
    if (clear_if_dead_entry(domain.get())) return true;
    const auto [state, reason] = state_of(domain.get());
    const bool is_arriving =
        reason == VIR_DOMAIN_PAUSED_STARTING_UP || reason == VIR_DOMAIN_PAUSED_MIGRATION;
    if (state != VIR_DOMAIN_PAUSED || !is_arriving ||
        !may_be_in_prepare(virDomainGetName(domain.get())))
      return false;
    // A Prepare that fails of it may be quicker to remove the domain.
    return virDomainDestroy(domain.get()) == 0 || !find_domain(to, uuid) ||
           check(virDomainDestroy(domain.get())) == 0;
  };
  const bool has_ended = Connection::shared(uri).call("ending an unfinished domain", uuid, work);
  std::filesystem::remove(notes / kPreparing);
  return has_ended;
}

// libvirt would destroy the domain even if Finish had come first. But Finish needs QEMU's answers,
// so it cannot succeed between the second look and the kill, however long that takes.
void Incoming::end_unfinished(const proto::LibvirtDomain& domain, const Path& notes) {
  const ArrivalNote arrival(notes);
  const auto qemu = guest::Process::find(notes / kProcessNote);
  if (!qemu || !is_arriving(domain.name())) return;
  const auto send = [&](int signal) {
    ::syscall(SYS_pidfd_send_signal, qemu->pidfd(), signal, nullptr, 0);
  };
  if (!arrival.never_ran()) {
    if (awaits_finish(domain.name())) send(SIGSTOP);
    if (!awaits_finish(domain.name())) return send(SIGCONT);
    arrival.write_never_ran();
  }
  qemu->kill();
  JobAnchor::end(domain.uuid());
  await_end_of_job(domain.name(), 2s);
}

// Others may have brought the domain here since, and then the file is the guest's.
void Incoming::remove_files(const std::string& uri, const std::string& uuid, const Path& notes) {
  if (!std::filesystem::exists(notes / kNewNvram) || !ArrivalNote(notes).never_ran()) return;
  try {
    const Path nvram = read_file(notes / kNewNvram);
    const auto is_in_use = [uuid, nvram](virConnectPtr to) {
      return find_domain(to, uuid) || is_file_of_another(to, uuid, nvram);
    };
    if (!Connection::shared(uri).call("looking for a domain", uuid, is_in_use))
      remove_guarded(nvram);
  } catch (const Error& error) {
    spdlog::warn("{}; its file of firmware variables stays: uuid={}", error.what(), uuid);
  }
}

std::shared_ptr<DestinationJob> Incoming::take_job() {
  const std::lock_guard lock(mutex_);
  return std::move(job_);
}

}  // namespace gangway::libvirt
