#pragma once

#include <string>
#include <vector>

#include "base/file.h"

namespace gangway::libvirt {

// Starts bash in a session of its own, so that it outlasts this daemon. `words` are its $0, $1 and
// so on. It has `input`, no output, and this daemon's program as descriptor 4, since an upgrade may
// remove that file. Its descriptor 3 is a socket, whose other end is returned: there it reads an
// end of file when this daemon dies. Its descriptor 5 is `kept`, if that is given. Any thread may
// call. It throws Error.
File start_lasting_shell(const std::string& script, const std::vector<std::string>& words,
                         int input, int kept = -1);

}  // namespace gangway::libvirt
