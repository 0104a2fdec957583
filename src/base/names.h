#pragma once

#include <string>
#include <string_view>

namespace gangway {

// Names of hosts, racks, guests and drains end up in paths, keys, URLs and logs, so they are kept
// plain: 1 to 63 letters, digits, dots, dashes and underscores, the first a letter or a digit.
bool is_name(std::string_view text);
// Throws Error::kInvalid, saying that `text` cannot be the name of `what` ("a rack").
void check_name(std::string_view what, std::string_view text);
// Whether a name, as a part of a path, leads to a directory that is not its own. libvirt makes
// paths of a domain's name, and deletes the trees that they name.
inline bool is_dots(std::string_view name) { return name == "." || name == ".."; }

// Replaces control characters. Reasons come from peers and guests, which must not be able to forge
// a line of a log or to command an administrator's terminal.
enum class Newlines { kKeep, kReplace };
std::string printable(std::string_view text, Newlines newlines = Newlines::kKeep);
// Replaces all but printable ASCII with spaces, so the text is valid UTF-8 wherever it is cut.
std::string plain_ascii(std::string text);

// Stands for a name where bytes are scarce and a mistake is harmless. All hosts agree on it.
uint32_t checksum_of_name(std::string_view name);

}  // namespace gangway
