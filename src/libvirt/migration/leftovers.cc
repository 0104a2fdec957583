#include "libvirt/migration/leftovers.h"

#include <spdlog/spdlog.h>

#include "libvirt/connection/status.h"
#include "libvirt/migration/incoming.h"
#include "libvirt/migration/notes.h"
#include "libvirt/migration/read_only_mounts.h"
#include "libvirt/storage/owners.h"

namespace gangway::libvirt {
namespace {

namespace fs = std::filesystem;

void tidy_instance(const std::string& uri, const Path& notes, Forgotten which) {
  const std::optional<guest::Process> process = guest::Process::find(notes / kProcessNote);
  if (process && (which == Forgotten::kEnded || Hold(notes).exists())) return;
  proto::LibvirtDomain domain;
  if (fs::exists(notes / kDomainNote) && domain.ParseFromString(read_file(notes / kDomainNote))) {
    if (process) {
      ReadOnlyMounts(notes).remove();
      ImageLinks(notes, domain, *process).settle();
    } else {
      tidy_ended(uri, domain, notes);
    }
    if (fs::exists(Path(kMoveFiles) / domain.uuid())) return;
  }
  fs::remove_all(notes);
}

}  // namespace

void tidy_ended(const std::string& uri, const proto::LibvirtDomain& domain, const Path& notes) {
  ReadOnlyMounts(notes).remove();
  if (const Hold hold(notes); hold.exists()) {
    if (!has_process(domain)) JobAnchor::end(domain.uuid());
    OwnerLock(notes / kOwnersAtSource).lock(0s);  // to put them back
    hold.end();
  }
  ImageLinks(notes, domain, guest::Process(0, File())).settle();
  Incoming::end_unprepared(uri, domain.uuid(), notes);
  Incoming::remove_files(uri, domain.uuid(), notes);
}

void tidy_forgotten(const std::string& uri, const Path& run_dir, Forgotten which) {
  static std::mutex one_at_a_time;
  const std::unique_lock lock(one_at_a_time, std::try_to_lock);
  if (!lock) return;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(kBesideLibvirt, missing)) {
    try {
      if (entry.is_directory() && !fs::exists(run_dir / entry.path().filename()))
        tidy_instance(uri, entry, which);
    } catch (const std::runtime_error& error) {
      spdlog::warn("tidying {}: {}", entry.path().string(), error.what());
    }
  }
}

}  // namespace gangway::libvirt
