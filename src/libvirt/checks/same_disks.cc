#include "libvirt/checks/same_disks.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/lists.h"
#include "base/still_reading.h"
#include "libvirt/connection/status.h"
#include "libvirt/connection/xml.h"
#include "libvirt/storage/content.h"
#include "libvirt/storage/identity.h"
#include "libvirt/storage/layers.h"
#include "libvirt/storage/tpm.h"
#include "libvirt/storage/variables_file.h"

namespace gangway::libvirt {
namespace {

// A longer reading goes on in the background, and the drain awaits it before the next attempt.
constexpr Duration kMaxWaitForDigests = 20s;

// Storage that hangs holds up these calls, but none that resumes or ends the domain.
auto call(const std::string& uri, const std::string& uuid, auto work) {
  return Connection::shared(uri).call("looking at its disks", "disks of " + uuid, std::move(work));
}

// One look at a running domain, for the work of a Connection's call. libvirtd needs about a
// millisecond to write the XML, so all answers come from one copy of it.
class Look {
 public:
  Look(virConnectPtr connection, const std::string& uuid)
      : connection_(connection), domain_(get_domain(connection, uuid)) {}

  pugi::xml_node xml() const { return xml_.child("domain"); }
  std::vector<OpenDisk> disks(const guest::Process& qemu) const;
  std::vector<uint64_t> sizes() const;
  std::vector<unsigned> indexes() const;

 private:
  virConnectPtr connection_;
  const DomainHandle domain_;
  const pugi::xml_document xml_ = parse_xml(xml_of(domain_));
};

void check_equal(const std::vector<OpenDisk>& before, const std::vector<OpenDisk>& after) {
  const auto text = [](const OpenDisk& disk) { return disk.facts.SerializeAsString(); };
  if (std::ranges::equal(before, after, {}, text, text)) return;
  throw Error(Error::kConflict, "its disks were changed during its move");
}

// QEMU opens that file again by its path as it gives up its disks, in the pause. The XML of a
// running domain names the file if it has one.
void check_variables_exist(pugi::xml_node domain) {
  if (!domain.child("os").child("nvram") && !has_writable_loader(domain)) return;
  const Path path = variables_file_of(domain);
  if (path.empty() || ::access(path.c_str(), F_OK) == 0 || errno != ENOENT) return;
  throw Error(Error::kConflict,
              "its file of firmware variables, {:.200}, has been deleted, so QEMU cannot migrate "
              "it; shut it down and start it again",
              path.string());
}

// A mirror may have the identity of its original. If a file there has another age, it is compared.
bool is_same_file(const proto::OpenDisk& theirs, const OpenDisk& own) {
  return theirs.identity() == own.facts.identity() &&
         (is_local_storage(theirs.identity()) || theirs.modified() == own.modified);
}

// `copies` were found to have the content of the other host's files.
void check_not_rewritten(const std::vector<OpenDisk>& copies,
                         const std::vector<OpenDisk>& present) {
  for (const OpenDisk& copy : copies) {
    const auto is_same = [&](const OpenDisk& disk) {
      return disk.facts.name() == copy.facts.name() && disk.modified == copy.modified;
    };
    if (std::ranges::none_of(present, is_same))
      throw Error(Error::kConflict, "{:.200} was written to during its move", copy.path.string());
  }
}

// Empty while the file is being read. For the work of a Connection's call.
std::string known_digest(const OpenDisk& disk) {
  const File file(::open(disk.descriptor.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), disk.path);
  const Path held = fmt::format("/proc/self/fd/{}", file.descriptor());
  if (file && storage_identity(held) != disk.facts.identity())
    throw Error(Error::kConflict, "its disks were changed during its move");
  const std::optional<std::string> digest = file ? poll_digest(held) : "";
  if (digest && digest->empty()) {
    throw Error(Error::kNoRoom, "root cannot read {:.200}, to compare it with the other host's",
                disk.path.string());
  }
  return digest.value_or("");
}

std::vector<std::string> digests_of(const std::string& uri, const std::string& uuid,
                                    const std::vector<OpenDisk>& disks) {
  if (disks.empty()) return {};
  for (const Time deadline = now() + kMaxWaitForDigests;; std::this_thread::sleep_for(10ms)) {
    std::vector<std::string> digests = call(uri, uuid, [disks](virConnectPtr) {
      std::vector<std::string> known(disks.size());
      std::ranges::transform(disks, known.begin(), known_digest);
      return known;
    });
    const auto unread = std::ranges::find(digests, "");
    if (unread == digests.end()) return digests;
    if (now() < deadline) continue;
    throw Error(Error::kFailed, "{:.200}{}", disks[unread - digests.begin()].path.string(),
                kStillBeingRead);
  }
}

// Does to the XML what libvirt has done in Prepare. Returns how many of the offer's files that
// drops.
int empty_optional_drives(std::string& xml, const proto::DomainOffer& offer) {
  const pugi::xml_document document = parse_xml(xml);
  const pugi::xpath_query target_of("target/@dev");
  int dropped = 0;
  for (const auto& drive :
       document.select_nodes(fmt::format("domain/devices/*[{}]", kIsOptional).c_str())) {
    const std::string target = target_of.evaluate_string(drive);
    const auto status = read_status(pugi::xpath_query("domain/name").evaluate_string(document));
    const auto filled =
        status.select_nodes("*/domain/devices/disk[source[@file|@dev|@volume|@name]]");
    const auto is_it = [&](const auto& disk) { return target_of.evaluate_string(disk) == target; };
    if (std::ranges::any_of(filled, is_it)) continue;
    drive.node().remove_child("source");
    for (const proto::OpenDisk& file : offer.disks())
      dropped += file.name() == target || file.name().ends_with(" " + target);
  }
  if (dropped > 0) xml = print_xml(document.first_child());
  return dropped;
}

// A local disk loses its name again until the handover.
void reach_by_descriptor(std::string& xml, const OpenDisk& disk) {
  const pugi::xml_document document = parse_xml(xml);
  for (const auto& file : document.select_nodes("domain/devices/disk/source/@file")) {
    if (file.attribute().value() == disk.path) file.attribute() = disk.descriptor.c_str();
  }
  xml = print_xml(document.first_child());
}

std::vector<OpenDisk> Look::disks(const guest::Process& qemu) const {
  check_variables_exist(xml());
  return find_open_disks(connection_, xml(), qemu);
}

std::vector<uint64_t> Look::sizes() const {
  static constexpr char kResizable[] =
      "devices/disk[not(readonly) and @type!='vhostuser' and source/@*[name()!='index' and "
      "name()!='startupPolicy']]/target/@dev";
  std::vector<uint64_t> sizes;
  for (const pugi::xpath_node& target : xml().select_nodes(kResizable)) {
    virDomainBlockInfo info{};
    check(virDomainGetBlockInfo(domain_.get(), target.attribute().value(), &info, 0));
    sizes.push_back(info.capacity);
  }
  return sizes;
}

// libvirt numbers each image that it gives to a QEMU, and never uses a number again.
std::vector<unsigned> Look::indexes() const {
  std::vector<unsigned> indexes;
  for (const pugi::xpath_node& index : xml().select_nodes("devices/disk//@index"))
    indexes.push_back(index.attribute().as_uint());
  return indexes;
}

}  // namespace

// libvirt's XML lags behind a disk that is being plugged or unplugged, so this looks a few times.
std::string SourceDisks::obstacle() const {
  constexpr int kLooks = 5;
  const auto find_obstacle = [uuid = uuid_, qemu = qemu_](virConnectPtr to) {
    const Look look(to, uuid);
    check_not_exchanged(look.disks(qemu), qemu);
    return why_tpm_is_unmovable(look.xml());
  };
  for (int look = 1;; ++look, std::this_thread::sleep_for(200ms)) {
    try {
      return call(uri_, uuid_, find_obstacle);
    } catch (const Error& error) {
      if (error.kind() != Error::kConflict) return "";  // a move would fail, and be tried again
      if (look == kLooks) return error.what();
    }
  }
}

void SourceDisks::add_to(proto::DomainOffer& offer) {
  const auto find = [uuid = uuid_, qemu = qemu_](virConnectPtr to) {
    const Look look(to, uuid);
    const std::vector<OpenDisk> disks = look.disks(qemu);
    check_not_exchanged(disks, qemu);  // a later exchange changes what disks() returns
    return std::tuple(disks, look.indexes(), look.sizes(), identity_of_tpm(look.xml()));
  };
  std::tie(offered_, offered_indexes_, offered_sizes_, *offer.mutable_tpm()) =
      call(uri_, uuid_, find);
  copied_.clear();
  for (const OpenDisk& disk : offered_)
    (*offer.add_disks() = disk.facts).set_modified(disk.modified);
}

void SourceDisks::check_copies(const proto::DomainAnswer& answer) {
  std::vector<OpenDisk> copied;
  std::ranges::copy_if(offered_, std::back_inserter(copied), [&](const OpenDisk& disk) {
    return !disk.facts.written() && answer.copies().contains(disk.facts.name());
  });
  const std::vector<std::string> digests = digests_of(uri_, uuid_, copied);
  for (size_t i = 0; i < copied.size(); ++i) {
    if (digests[i] == answer.copies().at(copied[i].facts.name())) continue;
    throw Error(Error::kNoRoom, "the destination's {:.200} has other content than {} has here",
                copied[i].path.string(), copied[i].facts.name());
  }
  copied_ = std::move(copied);
}

std::vector<OpenDisk> SourceDisks::check_unchanged() const {
  return unless_changed(call(uri_, uuid_, [uuid = uuid_, qemu = qemu_](virConnectPtr to) {
    return Look(to, uuid).disks(qemu);
  }));
}

std::vector<OpenDisk> SourceDisks::check_as_opened() const {
  const auto find = [uuid = uuid_, qemu = qemu_, indexes = offered_indexes_,
                     sizes = offered_sizes_](virConnectPtr to) {
    const Look look(to, uuid);
    if (look.indexes() != indexes)
      throw Error(Error::kConflict, "its disks were changed during its move");
    if (look.sizes() != sizes)
      throw Error(Error::kConflict, "one of its disks was resized during its move");
    return look.disks(qemu);
  };
  return unless_changed(call(uri_, uuid_, find));
}

std::vector<OpenDisk> SourceDisks::unless_changed(std::vector<OpenDisk> disks) const {
  check_equal(offered_, disks);
  check_not_rewritten(copied_, disks);
  return disks;
}

DestinationDisks::DestinationDisks(std::string uri, std::string uuid, guest::Process qemu,
                                   const proto::DomainOffer& offer, const Allowed& allowed)
    : uri_(std::move(uri)),
      uuid_(std::move(uuid)),
      qemu_(std::move(qemu)),
      xml_(with_chains(offer.xml(), offer.live_xml())) {
  const int emptied = empty_optional_drives(xml_, offer);
  open_ = find();
  if (std::ssize(open_) != offer.disks_size() - emptied) {
    throw Error(Error::kNoRoom, "its disks have {} files at the destination, and {} at the source",
                open_.size(), offer.disks_size());
  }
  for (const OpenDisk& own : open_) {
    const auto theirs = std::ranges::find(offer.disks(), own.facts.name(), &proto::OpenDisk::name);
    const bool is_offered = theirs != offer.disks().end();
    if (own.is_data_file) {  // no XML names it, so it has not been checked yet
      const std::string access = (own.facts.written() ? "write " : "read ") + own.path.string();
      const std::string reason = call(
          uri_, uuid_, [access, allowed](virConnectPtr) { return why_forbidden(access, allowed); });
      if (!reason.empty()) throw Error(Error::kNoRoom, "the destination {}", reason);
    }
    if (is_offered && is_same_file(*theirs, own)) continue;
    if (is_offered && own.facts.written() &&
        has(allowed, kBrought + plain_name(own.path).string())) {
      reach_by_descriptor(xml_, own);
      continue;
    }
    if (!is_offered || own.facts.written() || theirs->bytes() != own.facts.bytes()) {
      throw Error(Error::kNoRoom, "the destination would give it another disk for {:.100}: {:.200}",
                  own.facts.name(), own.path.empty() ? "its pool differs" : own.path.string());
    }
    copies_.push_back(own);
  }
}

std::vector<OpenDisk> DestinationDisks::find() const {
  return call(uri_, uuid_, [xml = xml_, qemu = qemu_](virConnectPtr to) {
    return find_open_disks(to, parse_xml(xml).child("domain"), qemu);
  });
}

void DestinationDisks::add_to(proto::DomainAnswer& answer) const {
  const std::vector<std::string> digests = digests_of(uri_, uuid_, copies_);
  for (size_t i = 0; i < copies_.size(); ++i) {
    (*answer.mutable_copies())[copies_[i].facts.name()] = digests[i];
  }
}

void DestinationDisks::check_unchanged() const {
  if (open_.empty()) return;
  const std::vector<OpenDisk> disks = find();
  check_equal(open_, disks);
  check_not_rewritten(copies_, disks);
}

}  // namespace gangway::libvirt
