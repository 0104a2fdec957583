#include "guest/libvirt/definition/change_marks.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/error.h"
#include "guest/libvirt/as_owner.h"
#include "guest/libvirt/definition/description.h"
#include "guest/libvirt/definition/overlays.h"

namespace gangway::guest::libvirt {
namespace {

Path mark_beside(const Path& disk, const std::string& uuid, uint64_t instance) {
  return disk.parent_path() / fmt::format(".gangway-changed-{}-{:x}", uuid, instance);
}

// With O_EXCL it follows no link that another host has put there.
bool create_mark(const Path& mark) {
  const File file(::open(mark.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
  if (!file) return errno == EEXIST;
  const File directory(::open(mark.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (directory) directory.sync();
  return true;
}

bool is_there(const Path& mark) {
  struct stat status{};
  return ::lstat(mark.c_str(), &status) == 0;
}

bool remove_mark(const Path& mark) { return !is_there(mark) || ::unlink(mark.c_str()) == 0; }

void change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance,
                  bool (*change)(const Path&)) {
  Path failed;
  for (const Path& disk : disks) {
    const auto attempt = [&] { return change(mark_beside(disk, uuid, instance)); };
    if (!as_root_or_owner(disk, attempt) && !as_root_or_owner(disk.parent_path(), attempt))
      failed = disk.parent_path();
  }
  if (!failed.empty()) throw Error(Error::kFailed, "{} cannot be written", failed.string());
}

}  // namespace

void write_change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance) {
  change_marks(disks, uuid, instance, create_mark);
}

void remove_change_marks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance) {
  change_marks(disks, uuid, instance, remove_mark);
}

// A mark that stays does no harm, since it names an instance that has ended.
void remove_old_marks(virConnectPtr connection, const proto::SavedDomain& saved,
                      const std::string& uuid, uint64_t instance) {
  try {
    const pugi::xml_document xml = parse_xml(unpack_xml(saved));
    remove_change_marks(written_disks(connection, xml.first_child()), uuid, instance);
  } catch (const Error& error) {
    spdlog::info("removing the marks of the domain {}: {}", uuid, error.what());
  }
}

void refuse_marked_disks(const std::set<Path>& disks, const std::string& uuid, uint64_t instance) {
  for (const Path& disk : disks) {
    const Path mark = mark_beside(disk, uuid, instance);
    if (!is_there(mark)) continue;
    throw Error(Error::kCorrupt,
                "it was changed on its last host, which could not tell the store. Let that host "
                "start it, or remove {:.200} to boot the older definition",
                mark.string());
  }
}

void refuse_lost_change(virConnectPtr connection, const DomainHandle& own,
                        const proto::SavedDomain& saved, const std::string& uuid,
                        uint64_t instance) {
  pugi::xml_document xml;
  std::set<Path> disks;
  try {
    xml = parse_xml(unpack_xml(saved));
    disks = written_disks(connection, xml.first_child());
    const pugi::xml_document next = parse_xml(xml_of(own, VIR_DOMAIN_XML_INACTIVE));
    if (written_disks(connection, next.first_child()) != disks) return;
  } catch (const Error& error) {
    if (virConnectIsAlive(connection) != 1) throw;
    return spdlog::info("comparing the disks of the domain {}: {}", uuid, error.what());
  }
  const auto is_marked = [&](const Path& disk) {
    return is_there(mark_beside(disk, uuid, instance));
  };
  if (std::ranges::none_of(disks, is_marked)) return;
  try {
    refuse_covered_disks(disks, saved);
    refuse_outdated_overlays(connection, xml.first_child(), saved);
  } catch (const Error& error) {
    throw Error(error.kind(), "its own host's definition lacks a change that it has marked: {}",
                error.what());
  }
}

}  // namespace gangway::guest::libvirt
