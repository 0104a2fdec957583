// Each value in the store begins with a checksum over its key and the rest of it, because etcd's
// database has none. The checksum has the form of a protobuf field that no record has. So a tool
// that does not know of it can still parse the record. No I/O.
#pragma once

#include <string>
#include <string_view>

namespace gangway::etcd {

// The supervisors' own keys hold plain text, which is left as it is.
std::string with_checksum(std::string_view key, const std::string& value);

// Takes the checksum off a stored value. A value without one, as older releases and other tools
// write it, is left as it is. If the checksum is wrong, this returns false, and changes the value
// so that it cannot be parsed as any record.
bool remove_checksum(std::string_view key, std::string& value);

}  // namespace gangway::etcd
