#include "etcd/checksum.h"

#include <boost/crc.hpp>

namespace gangway::etcd {
namespace {

constexpr std::string_view kTag = "\xfd\x7f";  // field 2047, of four bytes
constexpr size_t kSize = kTag.size() + 4;
constexpr char kNoTag = 7;  // field 0, of a type that does not exist

std::string checksum_of(std::string_view key, std::string_view value) {
  boost::crc_32_type crc;
  crc.process_bytes(key.data(), key.size());
  crc.process_byte(0);
  crc.process_bytes(value.data(), value.size());
  std::string bytes;
  for (const int shift : {0, 8, 16, 24}) bytes += static_cast<char>(crc.checksum() >> shift);
  return bytes;
}

// A release without checksums keeps them as unknown fields. If it clears a place's last field, as
// `uncordon` does, nothing else is left.
bool is_emptied_place(std::string_view key, std::string_view value) {
  while (value.size() >= kSize && value.starts_with(kTag)) value.remove_prefix(kSize);
  return value.empty() && key.starts_with("/gangway/places/");
}

bool is_plain_text(std::string_view key) { return key.starts_with("/gangway/store/"); }

}  // namespace

std::string with_checksum(std::string_view key, const std::string& value) {
  if (is_plain_text(key)) return value;
  return std::string(kTag) + checksum_of(key, value) + value;
}

bool remove_checksum(std::string_view key, std::string& value) {
  // Damage in one byte of the tag must not make the value pass for one without a checksum.
  if (value.size() >= kSize && (value[0] == kTag[0] || value[1] == kTag[1]) &&
      value.substr(kTag.size(), 4) == checksum_of(key, std::string_view(value).substr(kSize))) {
    value.erase(0, kSize);
    return true;
  }
  if (is_emptied_place(key, value)) value.clear();
  if (!value.starts_with(kTag)) return true;
  value[0] = kNoTag;
  return false;
}

Entry checked_entry(std::string key, std::string value, Revision revision) {
  Entry entry{std::move(key), std::move(value), revision};
  const size_t stored = entry.value.size();
  entry.damaged = !remove_checksum(entry.key, entry.value);
  if (!entry.damaged && entry.value.size() == stored && entry.key.starts_with("/gangway/") &&
      !is_plain_text(entry.key))
    entry.checksum = Entry::kMissing;
  return entry;
}

std::string checksum_key(std::string_view key) { return "~/checksums" + std::string(key); }

std::string checksum_apart(const Entry& entry) {
  return std::to_string(entry.revision) + ' ' + checksum_of(entry.key, entry.value);
}

void check_against(const Entry& apart, Entry& entry) {
  if (apart.damaged || !apart.value.starts_with(std::to_string(entry.revision) + ' ')) return;
  entry.checksum = Entry::kApart;
  entry.damaged = apart.value != checksum_apart(entry);
  if (entry.damaged) entry.value.insert(0, 1, kNoTag);
}

}  // namespace gangway::etcd
