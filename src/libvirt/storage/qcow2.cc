#include "libvirt/storage/qcow2.h"

#include <endian.h>
#include <fcntl.h>

#include "base/absent.h"
#include "base/error.h"
#include "base/units.h"
#include "libvirt/storage/as_owner.h"

namespace gangway::libvirt {
namespace {

std::string read_start(const Path& image) {
  constexpr size_t kMaxHeaderBytes = 64 * kKiB;
  const File found = File::open(image, O_PATH);
  const Path same = fmt::format("/proc/self/fd/{}", found.descriptor());
  File file(::open(same.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), image);
  const auto require_open_or_denied = [&] {
    if (!file && errno != EACCES && errno != EPERM) throw system_error("opening " + image.string());
  };
  require_open_or_denied();
  if (!file) {
    struct stat status{};
    if (::fstat(found.descriptor(), &status) != 0)
      throw system_error("looking at " + image.string());
    const AsOwner owner(status.st_uid, status.st_gid);
    file = File(::open(same.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), image);
    require_open_or_denied();
  }
  if (!file) {
    throw Error(Error::kConflict,
                "neither root nor its owner can read its image, which may name a data file");
  }
  std::string start(kMaxHeaderBytes, 0);
  file.read_at(0, {reinterpret_cast<uint8_t*>(start.data()), start.size()});
  return start;
}

}  // namespace

std::optional<Qcow2Header> read_qcow2_header(const Path& image) {
  constexpr uint32_t kMagic = 0x514649fb, kDataFileName = 0x44415441, kHasDataFile = 1 << 2;
  constexpr size_t kBackingAt = 12, kBackingBytesAt = 16, kFeaturesAt = 76, kLengthAt = 100;
  constexpr uint32_t kBackingFormat = 0xe2792aca;
  constexpr size_t kBytesAt = 24, kEncryptionAt = 32, kOldLength = 72;
  const std::string header = read_start(image);
  const auto number = [&](size_t at) { return be32toh(load<uint32_t>(&as_bytes(header)[at])); };
  // As for QEMU and the kernel, a name ends at a NUL. So what is checked is what is opened.
  const auto name = [&](size_t at, size_t bytes) {
    return Path(header.substr(at, std::min(bytes, header.find('\0', at) - at)));
  };
  if (number(0) != kMagic) return std::nullopt;
  Qcow2Header found;
  if (const size_t at = number(kBackingAt); at != 0 && at < header.size()) {
    found.backing_name = name(at, number(kBackingBytesAt));
    found.backing_file = image.parent_path() / found.backing_name;
  }
  // QEMU follows a name anywhere in the first cluster, which may have 2 MiB.
  found.hides_backing_name = number(kBackingAt - 4) != 0 ||
                             size_t{number(kBackingAt)} + number(kBackingBytesAt) > header.size();
  found.is_encrypted = number(kEncryptionAt) != 0;
  found.bytes = uint64_t{number(kBytesAt)} << 32 | number(kBytesAt + 4);
  const bool is_old = number(4) < 3;
  const bool has_data_file = !is_old && (number(kFeaturesAt) & kHasDataFile) != 0;
  for (size_t at = is_old ? kOldLength : number(kLengthAt);
       at + 8 < header.size() && number(at) != 0; at += 8 + (size_t{number(at + 4)} + 7) / 8 * 8) {
    if (number(at) == kBackingFormat) found.backing_format = name(at + 8, number(at + 4));
    if (number(at) == kDataFileName && has_data_file && found.data_file.empty())
      found.data_file = "/" / name(at + 8, number(at + 4));
  }
  if (!has_data_file || !found.data_file.empty()) return found;
  throw Error(Error::kConflict, "its image has a data file whose name cannot be found");
}

// Anybody may have written a header, and to read a pipe or a file of /proc is to wait for ever.
std::optional<Qcow2Header> header_of(const Path& file) try {
  const auto found = stat_if_visible(file);
  const bool is_image =
      found && (S_ISBLK(found->st_mode) || (S_ISREG(found->st_mode) && found->st_size > 0));
  return is_image ? read_qcow2_header(file) : std::nullopt;
} catch (const Error& error) {
  if (error.kind() == Error::kNotFound || error.kind() == Error::kConflict) return std::nullopt;
  throw Error(Error::kUnknown, "{}", error.what());
}

// A guest can write what looks like a header into a file that is declared raw.
std::vector<ChainLink> links_of_chain(const Path& image) {
  constexpr size_t kMaxDepth = 200;  // as in libvirt
  std::vector<ChainLink> chain{{image}};
  while (chain.size() < kMaxDepth) {
    const auto header = header_of(chain.back().file);
    if (!header) break;
    if (header->hides_backing_name) {
      throw Error(Error::kInvalid,
                  "{:.200} names its backing file in an unusual place; `qemu-img rebase -u` writes "
                  "that name again",
                  chain.back().file.string());
    }
    chain.back().data_file = header->data_file;
    if (header->backing_file.empty()) break;
    chain.push_back({header->backing_file});
    if (header->backing_format == "raw") break;
  }
  return chain;
}

std::vector<Path> chain_of(const Path& image) {
  std::vector<Path> files;
  for (ChainLink& link : links_of_chain(image)) files.push_back(std::move(link.file));
  return files;
}

bool has_other_header(const Path& image) {
  constexpr std::pair<size_t, std::string_view> kMagics[] = {{0, "QED"},
                                                             {0, "KDMV"},
                                                             {0, "COWD"},
                                                             {0, "# Disk DescriptorFile"},
                                                             {0, "vhdxfile"},
                                                             {0, "conectix"},
                                                             {0, "LUKS\xba\xbe"},
                                                             {0, "WithoutFreeSpace"},
                                                             {0, "WithouFreSpacExt"},
                                                             {64, "\x7f\x10\xda\xbe"}};
  const std::string header = read_start(image);
  return std::ranges::any_of(kMagics, [&](const auto& magic) {
    return std::string_view(header).substr(magic.first).starts_with(magic.second);
  });
}

// QEMU would open the file that such a header names.
void check_names_no_file(std::string_view content) {
  constexpr size_t kBackingFileAt = 8, kFeaturesEnd = 80;
  constexpr char kHasDataFile = 1 << 2;
  if (!content.starts_with("QFI\xfb")) return;
  if (content.size() < kFeaturesEnd || load<uint64_t>(&as_bytes(content)[kBackingFileAt]) != 0 ||
      (content[kFeaturesEnd - 1] & kHasDataFile) != 0) {
    throw Error(Error::kCorrupt, "the image of its firmware variables names another file");
  }
}

}  // namespace gangway::libvirt
