#include "libvirt/checks/foresight.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <mutex>
#include <sstream>

#include "libvirt/checks/own_files.h"
#include "libvirt/checks/refusals.h"
#include "libvirt/storage/belongings.h"
#include "libvirt/storage/content.h"
#include "libvirt/storage/open_disks.h"
#include "page/digest.h"

namespace gangway::libvirt {
namespace {

constexpr size_t kMaxRecordBytes = 6 * kKiB;  // the ledger takes more, but every host is sent these
constexpr size_t kLeastRoom = 2 * kKiB;
constexpr size_t kLastRoom = 16 * kKiB;  // well short of what the ledger refuses
constexpr size_t kBytesBesideNeed = 4;
constexpr uint64_t kStartBytes = 4 * kMiB;  // of a sample
constexpr char kDevice[] = "device";  // for the sample of a block device, which shows no change

std::string size_in(const std::string& sample) { return sample.substr(0, sample.find('-')); }

// The files that this host's domains have named in a need. Its own guests.allow may lack them.
class Originals {
 public:
  static Originals& all() {
    static auto* originals = new Originals;
    return *originals;
  }
  void add(const Path& path) {
    const std::lock_guard lock(mutex_);
    if (paths_.size() < kMaxPaths) paths_.insert(path);
  }
  bool has(const Path& path) {
    const std::lock_guard lock(mutex_);
    return paths_.contains(path);
  }

 private:
  static constexpr size_t kMaxPaths = 65536;
  std::mutex mutex_;
  std::set<Path> paths_;
};

std::string tell_digest(const Path& path) {
  const std::optional<std::string> digest = poll_digest(path);
  if (!digest) return fmt::format("?{}", percent_read(path));
  return digest->empty() ? "!" : "=" + absl::BytesToHexString(*digest);
}

}  // namespace

// Every host is asked, so none reads all of a large image. An image's start has its tables, and its
// file systems' ids and times.
std::string sample_of(const Path& path) {
  constexpr uint64_t kBlockBytes = 16 * kKiB, kBlocks = 64;
  constexpr size_t kMaxKept = 4096;
  static std::mutex mutex;
  static auto& known = *new std::map<std::string, std::string>;
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0) return "";
  if (!S_ISREG(status.st_mode)) return S_ISBLK(status.st_mode) ? kDevice : "";
  const uint64_t size = status.st_size;
  const std::string version = fmt::format("{} {} {} {}.{}", status.st_dev, status.st_ino, size,
                                          status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
  if (const std::lock_guard lock(mutex); known.contains(version)) return known[version];

  const File file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), path);
  if (!file) return "";
  std::string sample;
  const auto add = [&](uint64_t at, uint64_t bytes) {
    const Buffer block(bytes);
    sample += as_text(block.span().first(file.read_at(at, block.span())));
  };
  try {
    add(0, kStartBytes);
    for (uint64_t i = 1; size > kStartBytes && i <= kBlocks; ++i)
      add((size - kBlockBytes) * i / kBlocks, kBlockBytes);
  } catch (const Error&) {
    return "";
  }
  const std::string digest = fmt::format("{}-{:x}", size, page::hash_text(sample));
  const std::lock_guard lock(mutex);
  if (known.size() >= kMaxKept) known.clear();
  return known[version] = digest;
}

void add_foresight(virConnectPtr connection, pugi::xml_node live, pugi::xml_node offered,
                   pugi::xml_node definition, const std::set<Path>& copies,
                   proto::LibvirtDomain& domain) {
  std::set<std::string> needs;
  for (const pugi::xml_node xml : {offered, definition}) {
    // Even its backing file may be the disk of its own older definition there.
    for (const std::string& use : uses_of(connection, xml))
      needs.insert(fmt::format("alone {} {}", mark_of(domain.uuid()), use));
    for (const Path& path : system_media_of(connection, xml))
      needs.insert("medium " + path.string());
  }
  // This takes the place of the need `copy`, so it fits wherever that did.
  const auto add_content = [&](const std::string& name, const Path& path,
                               bool is_optional = false) {
    const std::string sample = sample_of(path);
    if (sample.empty()) return;
    Originals::all().add(name);
    const char* kind = is_optional || sample == kDevice ? "optional" : "content";
    std::string need =
        fmt::format("{} {}/{} {}", kind, storage_identity(path).value_or("gone"), sample, name);
    const auto copy = std::ranges::find(*domain.mutable_needs(),
                                        fmt::format("copy {} {}", size_in(sample), name));
    if (copy != domain.mutable_needs()->end()) {
      *copy = std::move(need);
    } else if (std::ranges::count(domain.needs(), need) == 0) {
      needs.insert(std::move(need));
    }
  };
  // A disk on shared storage that this domain only reads may be one that another writes.
  for (const auto& found :
       offered.select_nodes("(devices/disk[readonly]|devices/disk//backingStore)"
                            "/source[@file or @dev or @volume]")) {
    const pugi::xml_node source = found.node();
    const std::string name = source.attribute("volume")
                                 ? name_of_volume(source)
                                 : source.select_node("@file|@dev").attribute().value();
    const Path path = file_named(connection, name);
    if (is_on_network(source, path)) continue;
    if (source.select_node("parent::backingStore") || is_on_local_storage(path))
      add_content(name, path, !!source.parent().select_node(kIsOptional));
  }
  for (const pugi::xpath_node& data :
       offered.select_nodes("//backingStore//dataStore/source/@file"))
    add_content(data.attribute().value(), data.attribute().value());
  for (const auto& [path, written] : find_data_files(connection, live)) {
    if (!written) add_content(path, path);
  }
  for (const Path& name : copies) add_content(name, file_named(connection, name));
  for (const std::string& need : domain.needs()) {
    const std::string name = need.substr(need.find(' ') + 1);
    if (need.starts_with("unopened ") && !copies.contains(name))
      add_content(name, file_named(connection, name), /*is_optional=*/true);
  }
  domain.add_needs("welcome " + mark_of(domain.uuid()));
  size_t bytes = domain.ByteSizeLong();
  for (const std::string& need : needs) bytes += need.size() + kBytesBesideNeed;
  if (bytes >= kMaxRecordBytes) {
    const std::string alone = fmt::format("alone {} ", mark_of(domain.uuid()));
    for (const std::string& need : domain.needs()) {
      if (need.starts_with("write ")) needs.erase(alone + need);
    }
    domain.add_needs(alone + "*");
  }
  // The rest has some room even in a large record, since few of many disks have a base image.
  const size_t limit = std::clamp(domain.ByteSizeLong() + kLeastRoom, kMaxRecordBytes, kLastRoom);
  for (const std::string& need : needs) {
    if (domain.ByteSizeLong() + need.size() < limit) domain.add_needs(need);
  }
}

// Any host can have these asked. So they tell nothing of a file that no domain may use, which
// another need names anyway.
std::optional<std::string> foresee(virConnectPtr connection, const std::string& need,
                                   Neighbours& neighbours, const Allowed& allowed) {
  std::istringstream words(need);
  std::string kind, first, rest;
  words >> kind;
  if (kind != "medium") words >> first;
  std::getline(words.ignore(), rest, '\0');
  const auto may_read = [&](const std::string& path) {
    return why_forbidden("read " + path, allowed).empty();
  };
  if (kind == "welcome") return why_refused_lately(first);
  if (kind == "medium") return why_no_medium(rest, allowed);
  if (kind == "original")
    return Originals::all().has(rest) ? tell_digest(file_named(connection, rest)) : "";
  if (kind == "content" || kind == "optional" || kind == "duplicate") {
    // The file itself will do, even if a block job has written to it since the sample.
    const Path theirs = first;
    const Path file = file_named(connection, rest);
    if (file.empty() || !may_read(file) || storage_identity(file) == theirs.parent_path().string())
      return "";
    const std::string own = sample_of(file);
    const bool has_no_sample = own == kDevice && theirs.filename() == kDevice;
    std::error_code error;
    const uint64_t bytes = std::filesystem::file_size(file, error);
    if (kind == "duplicate") {
      const bool is_in_doubt = has_no_sample || (own == theirs.filename() && bytes > kStartBytes);
      return is_in_doubt ? tell_digest(file) : "";
    }
    if (error) return kind == "optional" ? "" : fmt::format("has no file {}", rest);
    if (std::to_string(bytes) != size_in(theirs.filename()))
      return fmt::format("has another file than the one that it reads at {}", rest);
    if (own.empty() || own == theirs.filename()) return "";
    return fmt::format("has another base image or medium at {}, with other content", rest);
  }
  if (kind != "alone") return std::nullopt;
  const Path path = rest.substr(rest.find(' ') + 1);
  const bool is_file = !rest.starts_with("tap ") && !rest.starts_with("port ");
  if (is_file && !may_read(path) && !may_be_own_file(path)) return "";
  const std::string reason = neighbours.why_taken(rest, allowed, first);
  return reason.empty() ? "" : "refuses it: " + reason;
}

}  // namespace gangway::libvirt
