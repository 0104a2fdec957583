// Each value in the store begins with a checksum over its key and the rest of it, because etcd's
// database has none. The checksum has the form of a protobuf field that no record has. So a tool
// that does not know of it can still parse the record. No I/O.
//
// A record that was written without a checksum gets one under a key of its own. Writing the record
// again would change its revision, by which drains and cordons are ordered.
#pragma once

#include <string>
#include <string_view>

#include "etcd/client.h"

namespace gangway::etcd {

// The supervisors' own keys hold plain text, which is left as it is.
std::string with_checksum(std::string_view key, const std::string& value);

// Takes the checksum off a stored value. A value without one, as older releases and other tools
// write it, is left as it is. If the checksum is wrong, this returns false, and changes the value
// so that it cannot be parsed as any record.
bool remove_checksum(std::string_view key, std::string& value);

// The entry for a stored value, after remove_checksum().
Entry checked_entry(std::string key, std::string value, Revision revision);

// The key and the value of the checksum that is kept apart from a record.
std::string checksum_key(std::string_view key);
std::string checksum_apart(const Entry& entry);
// Checks an entry whose checksum is kMissing against what is stored under its checksum_key(). That
// counts only if it was made for the same revision of the record.
void check_against(const Entry& apart, Entry& entry);

}  // namespace gangway::etcd
