Third-party notices

twoshape is licensed under the Apache License 2.0, whose text is in LICENSE.

The directory runtime, if present, is a build of OpenJDK under the GNU General Public License,
version 2, with the Classpath Exception. Its notices are in runtime/legal, and its source is at
https://github.com/openjdk/jdk25u.

The address translator's place names outside the US are from GeoNames (https://www.geonames.org),
under CC BY 4.0. Its US place names are from the npm package zipcodes.

The directory lib has these libraries, unchanged and with the notices that their jars contain:
<#list dependencyMap as entry>
<#assign library = entry.getKey()/>

${library.groupId}:${library.artifactId}:${library.version}
<#if library.url??>
  ${library.url}
</#if>
<#list library.licenses as license>
  ${license.name}<#if license.url??>, ${license.url}</#if>
</#list>
</#list>
