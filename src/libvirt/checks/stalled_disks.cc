#include "libvirt/checks/stalled_disks.h"

#include <fcntl.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "libvirt/qemu/monitor.h"
#include "libvirt/storage/detached.h"
#include "libvirt/storage/identity.h"

namespace gangway::libvirt {
namespace {

using nlohmann::json;

constexpr Duration kPatience = 10s;  // less than a call's, which would blame libvirtd
constexpr Duration kMoment = 250ms;
constexpr Duration kAnswerLasts = 1s;
constexpr Duration kMaxLookInterval = 50ms;

bool comes_true(Time deadline, const std::function<bool()>& condition) {
  for (Duration interval = 1ms; !condition(); interval = std::min(2 * interval, kMaxLookInterval)) {
    if (now() > deadline) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

// An error is an answer too. Storage may still read while it cannot write, and a stop flushes.
void try_file(const OpenDisk& disk) {
  const File file(::open(disk.descriptor.c_str(), O_RDONLY | O_DIRECT | O_NONBLOCK | O_CLOEXEC));
  alignas(kPageSize) char block[kPageSize];
  std::ignore = ::read(file.descriptor(), block, sizeof block);
  if (disk.facts.written()) ::fdatasync(file.descriptor());
}

// Only QEMU can reach a disk on the network. It does not wait for this read, but counts it.
bool completes_a_read(const DomainHandle& domain, pugi::xml_node disk, Time deadline) {
  const auto reads = [&] {
    virDomainBlockStatsStruct stats{};
    const char* target = disk.child("target").attribute("dev").value();
    check(virDomainBlockStats(domain.get(), target, &stats, sizeof stats));
    return stats.rd_req;
  };
  const auto before = reads();
  const std::string line =
      fmt::format(R"(qemu-io -d {} "aio_read -q 0 512")",
                  disk.child("privateData").child("qom").attribute("name").value());
  const json complaint = ask_qemu(domain.get(), "human-monitor-command", {{"command-line", line}});
  if (!complaint.is_string() || !complaint.get<std::string>().empty()) return true;
  return comes_true(deadline, [&] { return reads() != before; });
}

// The name of the virtio device that has the disk's queues, if any.
std::string owner_of_queues(pugi::xml_node disk) {
  const std::string_view bus = disk.child("target").attribute("bus").value();
  if (bus == "virtio") return disk.child("alias").attribute("name").value();
  const std::string controller =
      fmt::format("../controller[@type='scsi'][@index={}]/alias/@name",
                  disk.child("address").attribute("controller").as_uint());
  return bus == "scsi" ? disk.select_node(controller.c_str()).attribute().value() : "";
}

// Only a part of such a disk may have stalled, as when one of Ceph's servers has. So each queue
// must become empty, or complete as many requests as it has now.
bool completes_its_requests(const DomainHandle& domain, pugi::xml_node disk, Time deadline) {
  const std::string path = "/machine/peripheral/" + owner_of_queues(disk) + "/virtio-backend";
  for (int queue = 0;; ++queue) {
    const auto look = [&] {
      return ask_qemu(domain.get(), "x-query-virtio-queue-status",
                      {{"path", path}, {"queue", queue}});
    };
    const json first = look();
    if (!first.is_object()) return true;
    const auto has_gone_on = [&] {
      const json later = look();
      const uint16_t completed = later.value("used-idx", 0) - first.value("used-idx", 0);
      return later.value("inuse", 0) == 0 || completed >= first.value("inuse", 0);
    };
    if (first.value("inuse", 0) != 0 && !comes_true(deadline, has_gone_on)) return false;
  }
}

bool is_served_to_qemu(virConnectPtr connection, pugi::xml_node disk) {
  const pugi::xml_node source = disk.child("source");
  return disk.select_node(".//source/@protocol") ||
         (source.attribute("volume") && is_on_network(source, path_of_volume(connection, source)));
}

std::string find_stalled_disk(virConnectPtr connection, const std::string& uuid,
                              const std::vector<OpenDisk>& files) {
  const DomainHandle domain = get_domain(connection, uuid);
  if (state_of(domain.get()).state != VIR_DOMAIN_RUNNING) return "";
  const Time deadline = now() + kPatience;
  for (const OpenDisk& file : files) {
    const auto read = run_detached([file] { try_file(file); });
    if (read.wait_for(deadline - now()) != std::future_status::ready) return file.facts.name();
  }
  const pugi::xml_document xml = xml_without_waiting(domain);
  for (const pugi::xml_node disk : xml.first_child().child("devices").children("disk")) {
    // QEMU refuses a read from an open tray, and does not count it.
    if (!is_served_to_qemu(connection, disk) || disk.select_node("target[@tray='open']")) continue;
    if (!completes_a_read(domain, disk, deadline) ||
        !completes_its_requests(domain, disk, deadline))
      return disk.child("target").attribute("dev").value();
  }
  return "";
}

std::string try_disks(const std::string& uri, const std::string& uuid,
                      const std::vector<OpenDisk>& files) {
  return Connection::shared(uri).call(
      "trying its disks", "requests of " + uuid,
      [uuid, files](virConnectPtr to) { return find_stalled_disk(to, uuid, files); });
}

void refuse(const std::string& disk) {
  if (disk.empty()) return;
  throw Error(Error::kFailed,
              "the storage of {} has not answered for {}, and a pause would last until it does",
              disk, format_duration(kPatience));
}

}  // namespace

void StalledDisks::set_files(std::vector<OpenDisk> files) {
  files_ = std::move(files);
  brief_check_ = {};
}

void StalledDisks::check() { refuse(try_disks(uri_, uuid_, files_)); }

bool StalledDisks::check_briefly() {
  for (;;) {
    if (!brief_check_.valid()) {
      brief_check_ = run_detached([uri = uri_, uuid = uuid_, files = files_] {
        std::string disk = try_disks(uri, uuid, files);
        return std::pair(std::move(disk), now());
      });
    }
    if (brief_check_.wait_for(kMoment) != std::future_status::ready) return false;
    const auto [disk, ended_at] = brief_check_.get();
    refuse(disk);
    if (now() < ended_at + kAnswerLasts) return true;
  }
}

}  // namespace gangway::libvirt
