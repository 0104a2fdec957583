#include "libvirt/migration/instances.h"

#include "libvirt/connection/status.h"
#include "libvirt/migration/leftovers.h"
#include "libvirt/migration/notes.h"
#include "libvirt/qemu/ram_blocks.h"

namespace gangway::libvirt {
namespace {

Path make_notes(const std::string& uri, const proto::LibvirtDomain& domain, const Path& directory) {
  tidy_forgotten(uri, directory.parent_path(), Forgotten::kEnded);
  Path notes = notes_of(directory);
  ::mkdir(kBesideLibvirt, 0700);
  std::filesystem::create_directory(notes);
  proto::LibvirtDomain names;
  names.set_uuid(domain.uuid());
  names.set_name(domain.name());
  replace_unsynced_file(notes / kDomainNote, names.SerializeAsString());
  return notes;
}

std::unique_ptr<Domain> take_up(const guest::Settings& settings,
                                const proto::GuestDefinition& definition, const Path& directory,
                                std::optional<size_t> offered_annex_pages = {}) {
  const Path notes = notes_of(directory);
  const guest::Process process = find_process(definition.libvirt());
  const std::string identity = read_file(fmt::format("/proc/{}/stat", process.pid()));
  DomainMemory::set_annex_pages(notes / Domain::kAnnex,
                                offered_annex_pages
                                    ? *offered_annex_pages
                                    : count_small_pages(guest::find_ram_blocks(process)));
  auto domain = std::make_unique<Domain>(settings, definition, directory, process);
  if (!domain->is_alive()) throw Error(Error::kNotFound, "{} has stopped", definition.name());
  if (const auto closed = ResumeLatch::find(process)) Hold(notes).begin(closed->was_running);
  replace_unsynced_file(notes / kProcessNote, identity);
  return domain;
}

}  // namespace

std::unique_ptr<Domain> attach_instance(const guest::Settings& settings,
                                        const proto::GuestDefinition& definition,
                                        const Path& directory) {
  make_notes(settings.libvirt_uri, definition.libvirt(), directory);
  auto domain = take_up(settings, definition, directory);
  domain->take_over();
  if (!domain->is_held()) remove_left_links(settings.libvirt_uri, definition.libvirt());
  return domain;
}

std::unique_ptr<Domain> receive_instance(const guest::Settings& settings,
                                         const proto::GuestDefinition& definition,
                                         const Path& directory, std::string_view offer) {
  const Path notes = make_notes(settings.libvirt_uri, definition.libvirt(), directory);
  try {
    auto incoming = std::make_unique<Incoming>(settings, definition.libvirt(), notes, offer);
    auto domain = take_up(settings, definition, directory, incoming->annex_pages());
    domain->begin_arrival(std::move(incoming));
    return domain;
  } catch (const Error&) {
    Incoming::remove_files(settings.libvirt_uri, definition.libvirt().uuid(), notes);
    std::filesystem::remove_all(notes);
    throw;
  }
}

bool is_instance_held(const proto::LibvirtDomain& domain, const Path& directory) {
  const Path notes = notes_of(directory);
  if (Hold(notes).exists() && guest::Process::find(notes / kProcessNote)) return true;
  return has_process(domain) && ResumeLatch::find(find_process(domain));
}

std::unique_ptr<Domain> adopt_instance(const guest::Settings& settings,
                                       const proto::GuestDefinition& definition,
                                       const Path& directory) {
  const Path notes = notes_of(directory);
  const std::optional<guest::Process> process = guest::Process::find(notes / kProcessNote);
  if (!process) {
    tidy_ended(settings.libvirt_uri, definition.libvirt(), notes);
    return nullptr;
  }
  auto domain = std::make_unique<Domain>(settings, definition, directory, *process);
  domain->take_over();
  return domain;
}

}  // namespace gangway::libvirt
