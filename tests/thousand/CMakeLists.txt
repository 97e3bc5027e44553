# 2,000 programs need the machine to themselves, and are too many for a sanitizer.
if(NOT TENURE_SANITIZE)
  set(name thousand-real-servers-given-16-cores)
  add_test(NAME ${name} COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/mass_fault.py
                                $<TARGET_FILE:tenure>)
  set_tests_properties(${name} PROPERTIES RUN_SERIAL TRUE LABELS alone SKIP_RETURN_CODE 77)
endif()

if(NOT TENURE_SANITIZE)
  add_test(NAME thousand-on-machines
           COMMAND /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/on_machines.py
                   $<TARGET_FILE_DIR:tenure>)
  set_tests_properties(thousand-on-machines PROPERTIES SKIP_RETURN_CODE 77)
endif()
