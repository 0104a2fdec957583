#include "libvirt/migration/arrival_note.h"

#include <fcntl.h>
#include <unistd.h>

#include "libvirt/connection/status.h"
#include "libvirt/migration/notes.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

constexpr char kArrival[] = "arrival";
constexpr char kClock[] = "loaded-clock";
constexpr char kNextStatus[] = "next-status";
constexpr char kLastStatus[] = "last-status";
constexpr char kEvents[] = "events";
constexpr std::string_view kNeverRan = "never ran";

// It makes a copy and no link, so a file system too full for libvirt's newer record keeps none.
constexpr char kScript[] = R"sh([ "$2" != stopped ] || for note in {0}/*/{1}; do
  notes=${{note%/*}}
  [ -f "$note" ] && grep -qF "${{uuid:-unknown}}" "$notes/{2}" && cp -n "{3}/$1.xml" "$notes/{4}"
done)sh";

}  // namespace

void ArrivalNote::write_never_ran() const { replace_unsynced_file(notes_ / kArrival, kNeverRan); }
void ArrivalNote::write_resumable() const { replace_unsynced_file(notes_ / kArrival, ""); }
void ArrivalNote::remove() const { fs::remove(notes_ / kArrival); }

// libvirt writes each record into this file, and then renames it. So the link keeps the next one.
void ArrivalNote::keep_next_status(const std::string& name) const {
  const Path next = Path(kStateDirectory) / (name + ".xml.new");
  if (File(::open(next.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)))
    std::ignore = ::link(next.c_str(), (notes_ / kNextStatus).c_str());
}

std::unique_ptr<EventRecorder> ArrivalNote::record_events(const std::string& uri,
                                                          const std::string& uuid,
                                                          const guest::Process& qemu) const {
  return std::make_unique<EventRecorder>(uri, uuid, qemu, notes_ / kEvents, notes_ / kArrival);
}

bool ArrivalNote::has_crashed_unused() const {
  return fs::exists(notes_ / kEvents) && shows_unused_crash(read_file(notes_ / kEvents));
}

bool ArrivalNote::never_ran() const {
  return fs::exists(notes_ / kArrival) && (read_file(notes_ / kArrival) == kNeverRan ||
                                           has_ended_in_its_job() || has_crashed_unused());
}

// libvirt lets nobody resume a domain in its incoming job, and records the job's end before that.
// Its own record goes only after the hook has copied it.
//
// If QEMU ends before Finish, libvirt discards the job ahead of the hook. An outgoing migration of
// a guest that has run can leave the same last record. But Finish begins by recording its phase.
bool ArrivalNote::has_ended_in_its_job() const {
  proto::LibvirtDomain domain;
  if (!fs::exists(notes_ / kProcessNote) || guest::Process::find(notes_ / kProcessNote) ||
      !domain.ParseFromString(read_file(notes_ / kDomainNote))) {
    return false;
  }
  const std::string paused = fmt::format("domstatus[@pid={}][@state='paused']",
                                         std::atoi(read_file(notes_ / kProcessNote).c_str()));
  const std::string in_job = paused + "/job[@async='migration in']";
  const std::string before_finish =
      paused +
      "[@reason='migration'][not(job[@async!='none']) or job[@type='destroy'][@phase='prepare']]";
  const auto has = [&](const char* note, const std::string& what) {
    pugi::xml_document status;
    return status.load_file((notes_ / note).c_str()) && status.select_node(what.c_str());
  };
  return read_status(domain.name()).select_node(in_job.c_str()) || has(kLastStatus, in_job) ||
         has(kNextStatus, before_finish);
}

void ArrivalNote::write_clock(std::string_view clock) const {
  replace_unsynced_file(notes_ / kClock, clock);
}

std::optional<std::string> ArrivalNote::clock() const {
  if (!fs::exists(notes_ / kClock)) return std::nullopt;
  return read_file(notes_ / kClock);
}

std::string script_for_arrivals() {
  return fmt::format(kScript, kBesideLibvirt, kArrival, kDomainNote, kStateDirectory, kLastStatus);
}

}  // namespace gangway::libvirt
