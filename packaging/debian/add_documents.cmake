# Adds the copyright file and the changelog that Debian's policy requires to cpack's staging tree.
set(directory ${CPACK_TEMPORARY_DIRECTORY}/usr/share/doc/epochstore)
file(READ ${directory}/NOTICE notice)
file(WRITE ${directory}/copyright "Copyright The EpochStore authors.
Debian has the license in /usr/share/common-licenses/Apache-2.0.

${notice}")

string(TIMESTAMP date "%a, %d %b %Y %H:%M:%S +0000" UTC)
file(WRITE ${directory}/changelog "epochstore (${CPACK_PACKAGE_VERSION}) unstable; urgency=medium

  * See CHANGELOG.md in this directory.

 -- ${CPACK_PACKAGE_CONTACT}  ${date}
")
execute_process(COMMAND gzip -9n ${directory}/changelog COMMAND_ERROR_IS_FATAL ANY)
