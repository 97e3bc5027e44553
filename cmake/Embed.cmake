# cmake -DFILES=A;B -DOUT=F -P Embed.cmake: writes {"name", "bytes"sv}, for each file.
set(text "")
foreach(file ${FILES})
  cmake_path(GET file FILENAME name)
  file(READ ${file} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" escaped "${hex}")
  string(APPEND text "{\"${name}\", \"${escaped}\"sv},\n")
endforeach()
file(WRITE ${OUT} "${text}")
